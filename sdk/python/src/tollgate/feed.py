"""Reading the feed of accepted payments. It needs gRPC: `pip install './sdk/python[feed]'`.

docs/feed.md describes the protocol. This reader uses one endpoint at a time.
"""

import itertools
import logging
import os
import random
import ssl
import time
from collections.abc import Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import grpc
from google.protobuf.message import DecodeError

from ._cached import cached_property
from ._settings import Settings, host_and_port, url_of
from .addresses import parse_address
from .errors import Denied, RequestError, RolledBack, TollgateError
from .payment import SignedPayment
from .v1 import feed_pb2

_log = logging.getLogger(__name__)

# A node sends something every second, even on an idle ledger.
_SILENCE_LIMIT_S = 3.0
_PAUSE_AFTER_FAILURE_S = 0.2
_FINAL_ERRORS: dict[grpc.StatusCode, type[TollgateError]] = {
    grpc.StatusCode.UNAUTHENTICATED: Denied,
    grpc.StatusCode.PERMISSION_DENIED: Denied,
    grpc.StatusCode.INVALID_ARGUMENT: RequestError,
    grpc.StatusCode.FAILED_PRECONDITION: RolledBack,
}


@dataclass(frozen=True)
class Accepted:
    """An accepted payment. `timestamp` is in Unix microseconds."""

    id: str
    serial: int
    timestamp: int
    encoded: bytes

    @cached_property
    def signed(self) -> SignedPayment:
        return SignedPayment.decode(self.encoded)


class _Interrupted(Exception):
    """The call has failed, and another endpoint should be tried."""


class _Unusable(_Interrupted):
    """The endpoint's settings cannot work, though another's may."""


def _key_of(owner: str) -> bytes:
    return bytes.fromhex(parse_address(owner) if owner.lower().startswith("toll") else owner)


def _read_cursor(stored: bytes) -> feed_pb2.FeedCursor:
    """A cursor that has lost its end can be a valid message, whose reader would leave out shards."""
    try:
        cursor = feed_pb2.FeedCursor.FromString(stored)
    except DecodeError as error:
        raise ValueError("this is not a cursor") from error
    unread, last = cursor.range.first, cursor.range.last if cursor.HasField("range") else 0xFFFF_FFFF
    for place in sorted(cursor.places, key=lambda place: place.range.first):
        if place.range.first <= unread:
            unread = place.range.last + 1
    if not stored or ((cursor.ledger or cursor.places) and unread <= last):
        raise ValueError("the cursor has been cut short")
    return cursor


class FeedReader:
    """Gives each wanted payment once, in its shard's order, and reconnects for as long as it takes.

    Iterating gives lists of payments, for ever. A list comes every second or so even if it is empty. Store
    `cursor` together with whatever you make of them: a reader that starts from it has no gap and no duplicate.

    `endpoints`, `token` and `ca` are as for `Client`, with the same defaults. If every endpoint has the wrong scheme,
    an untrusted certificate or no feed, iterating raises `RequestError`. An outage is logged as a warning.

    `since` (a timestamp) and `id_range` (the first and last four-byte prefix) are kept in the cursor, and are
    ignored if one is given. `owners` are addresses or keys, and must be the same for the life of a cursor.

    To begin at the present, say `since="now"`. A reading of your clock would skip payments while ledger time is behind it.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        cursor: bytes | None = None,
        owners: Iterable[str] = (),
        since: int | Literal["now"] = 0,
        id_range: tuple[int, int] = (0, 0xFFFF_FFFF),
    ) -> None:
        self._settings = Settings(endpoints, token, ca)
        urls = [url_of(endpoint) for endpoint in self._settings.endpoints]
        self._endpoints = random.sample(urls, len(urls))
        self._metadata = (
            (("authorization", f"Bearer {self._settings.token}"),) if self._settings.token else ()
        )
        # By itself, gRPC would trust its own list of authorities, and not the system's.
        roots = self._settings.ca or ssl.get_default_verify_paths().cafile
        self._ca = Path(roots).read_bytes() if roots else None
        self._owners = [_key_of(owner) for owner in owners]
        wanted = feed_pb2.PrefixRange(first=id_range[0], last=id_range[1])
        if since != "now":
            self._start = feed_pb2.FeedCursor(range=wanted, since=since)
        else:
            self._start = feed_pb2.FeedCursor(range=wanted, began=time.time_ns() // 1000)
        if cursor is not None:
            self._start = _read_cursor(cursor)
        self._places = {place.range.first: place for place in self._start.places}
        self.trouble: str | None = None
        """Why the last call failed, until another succeeds. The reader is trying again by itself."""

    @property
    def cursor(self) -> bytes:
        """The cursor, just past the payments returned so far. The Rust SDK reads the same bytes."""
        return self._cursor().SerializeToString()

    @property
    def complete_until(self) -> int:
        """Every wanted payment with a timestamp at or below this has been given."""
        return min((place.watermark for place in self._places.values()), default=0)

    @property
    def epoch(self) -> int | None:
        """It rises when the reader passes a restore. None until the first batch."""
        return next((place.epoch for place in self._places.values()), None)

    def __iter__(self) -> Iterator[list[Accepted]]:
        unusable: dict[str, bool] = dict.fromkeys(self._endpoints, False)
        failures = 0
        for endpoint in itertools.cycle(self._endpoints):
            try:
                with closing(self._call(endpoint)) as batches:
                    for batch in batches:
                        self._apply(batch)
                        self.trouble, failures, unusable[endpoint] = None, 0, False
                        yield [Accepted(p.id.hex(), p.serial, p.timestamp, p.signed) for p in batch.payments]
            except _Interrupted as interruption:
                self.trouble, failures = f"{endpoint}: {interruption}", failures + 1
                unusable[endpoint] = isinstance(interruption, _Unusable)
                if all(unusable.values()):
                    raise RequestError(self.trouble) from None
                if failures == len(self._endpoints) + 1:
                    _log.warning("no endpoint gives the feed; still trying, after %s", self.trouble)
            yield []
            time.sleep(_PAUSE_AFTER_FAILURE_S)

    def _cursor(self) -> feed_pb2.FeedCursor:
        cursor = feed_pb2.FeedCursor()
        cursor.CopyFrom(self._start)
        del cursor.places[:]
        cursor.places.extend(self._places.values())
        return cursor

    def _apply(self, batch: feed_pb2.FeedBatch) -> None:
        if batch.HasField("before"):
            if self._places.get(batch.before.range.first) != batch.before:
                raise _Interrupted("a batch does not follow on from the cursor")
            del self._places[batch.before.range.first]
        elif batch.after:
            self._start.ledger = batch.ledger
            if batch.HasField("issued_in"):
                self._start.issued_in = batch.issued_in
            self._places.clear()
        for place in batch.after:
            # A copy, or the cursor would keep the whole batch in memory.
            self._places[place.range.first] = feed_pb2.FeedPlace.FromString(place.SerializeToString())

    def _call(self, endpoint: str) -> Generator[feed_pb2.FeedBatch, None, None]:
        host, port = host_and_port(endpoint)
        address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
        if endpoint.startswith("https:"):
            channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(self._ca), options)
        else:
            channel = grpc.insecure_channel(address, options)
        # gRPC has no time limit for one message, so a thread waits for it. Closing the channel ends that wait.
        with ThreadPoolExecutor(1) as waiter, channel:
            read = channel.unary_stream(
                "/tollgate.v1.Feed/Read",
                feed_pb2.FeedRequest.SerializeToString,
                feed_pb2.FeedBatch.FromString,
            )
            call = read(
                feed_pb2.FeedRequest(cursor=self._cursor(), owners=self._owners, max_version=2),
                metadata=self._metadata,
            )
            try:
                while (batch := waiter.submit(lambda: next(call, None)).result(_SILENCE_LIMIT_S)) is not None:
                    yield batch
            except TimeoutError:
                raise _Interrupted("no answer in time") from None
            except grpc.RpcError as error:
                raise self._explain(endpoint, error) from None

    def _explain(self, endpoint: str, error: grpc.RpcError) -> Exception:
        if final := _FINAL_ERRORS.get(error.code()):
            return final(error.details())
        if error.code() == grpc.StatusCode.UNIMPLEMENTED:
            return _Unusable("it has no feed, so it is not a node's public port")
        if fault := self._settings.lasting_fault(endpoint):
            return _Unusable(fault)
        return _Interrupted(error.details())
