from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FeedRequest(_message.Message):
    __slots__ = ("cursor", "owners", "owner_range", "token_owners", "may_skip_archived", "max_version")
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    OWNERS_FIELD_NUMBER: _ClassVar[int]
    OWNER_RANGE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_OWNERS_FIELD_NUMBER: _ClassVar[int]
    MAY_SKIP_ARCHIVED_FIELD_NUMBER: _ClassVar[int]
    MAX_VERSION_FIELD_NUMBER: _ClassVar[int]
    cursor: FeedCursor
    owners: _containers.RepeatedScalarFieldContainer[bytes]
    owner_range: PrefixRange
    token_owners: bool
    may_skip_archived: bool
    max_version: int
    def __init__(self, cursor: _Optional[_Union[FeedCursor, _Mapping]] = ..., owners: _Optional[_Iterable[bytes]] = ..., owner_range: _Optional[_Union[PrefixRange, _Mapping]] = ..., token_owners: _Optional[bool] = ..., may_skip_archived: _Optional[bool] = ..., max_version: _Optional[int] = ...) -> None: ...

class PrefixRange(_message.Message):
    __slots__ = ("first", "last")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    first: int
    last: int
    def __init__(self, first: _Optional[int] = ..., last: _Optional[int] = ...) -> None: ...

class FeedCursor(_message.Message):
    __slots__ = ("ledger", "range", "since", "places", "began", "issued_in")
    LEDGER_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    PLACES_FIELD_NUMBER: _ClassVar[int]
    BEGAN_FIELD_NUMBER: _ClassVar[int]
    ISSUED_IN_FIELD_NUMBER: _ClassVar[int]
    ledger: bytes
    range: PrefixRange
    since: int
    places: _containers.RepeatedCompositeFieldContainer[FeedPlace]
    began: int
    issued_in: int
    def __init__(self, ledger: _Optional[bytes] = ..., range: _Optional[_Union[PrefixRange, _Mapping]] = ..., since: _Optional[int] = ..., places: _Optional[_Iterable[_Union[FeedPlace, _Mapping]]] = ..., began: _Optional[int] = ..., issued_in: _Optional[int] = ...) -> None: ...

class FeedPlace(_message.Message):
    __slots__ = ("epoch", "range", "position", "serial", "watermark", "is_ended")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    WATERMARK_FIELD_NUMBER: _ClassVar[int]
    IS_ENDED_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    range: PrefixRange
    position: int
    serial: int
    watermark: int
    is_ended: bool
    def __init__(self, epoch: _Optional[int] = ..., range: _Optional[_Union[PrefixRange, _Mapping]] = ..., position: _Optional[int] = ..., serial: _Optional[int] = ..., watermark: _Optional[int] = ..., is_ended: _Optional[bool] = ...) -> None: ...

class FeedBatch(_message.Message):
    __slots__ = ("before", "payments", "after", "ledger", "issued_in")
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    PAYMENTS_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LEDGER_FIELD_NUMBER: _ClassVar[int]
    ISSUED_IN_FIELD_NUMBER: _ClassVar[int]
    before: FeedPlace
    payments: _containers.RepeatedCompositeFieldContainer[FeedPayment]
    after: _containers.RepeatedCompositeFieldContainer[FeedPlace]
    ledger: bytes
    issued_in: int
    def __init__(self, before: _Optional[_Union[FeedPlace, _Mapping]] = ..., payments: _Optional[_Iterable[_Union[FeedPayment, _Mapping]]] = ..., after: _Optional[_Iterable[_Union[FeedPlace, _Mapping]]] = ..., ledger: _Optional[bytes] = ..., issued_in: _Optional[int] = ...) -> None: ...

class FeedPayment(_message.Message):
    __slots__ = ("id", "serial", "timestamp", "signed")
    ID_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    SIGNED_FIELD_NUMBER: _ClassVar[int]
    id: bytes
    serial: int
    timestamp: int
    signed: bytes
    def __init__(self, id: _Optional[bytes] = ..., serial: _Optional[int] = ..., timestamp: _Optional[int] = ..., signed: _Optional[bytes] = ...) -> None: ...
