"""Calls to a cluster, over its HTTP API."""

import math
import os
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum
from typing import Any, Self, TypeVar

from ._balancer import USUAL_LINKS, spread
from ._cached import cached_property
from ._clock import Clock
from ._gatherer import BATCH_BYTES, BATCH_PAYMENTS, Settle
from ._settings import Settings, url_of
from ._transport import Json, Send, Transport, TryError, failure, unexpected
from .assets import Asset
from .coins import sweep_link
from .errors import (
    BadHead,
    Denied,
    Expired,
    InDoubt,
    InvalidPayment,
    MaybeLost,
    Rejected,
    RequestError,
    SweepExpired,
    TollgateError,
    Unavailable,
)
from .keys import Ledger, SecretKey
from .payment import DEFAULT_LIFETIME_S, Coin, CoinId, SignedPayment, check_hex

T = TypeVar("T")


class Status(Enum):
    """What has become of a payment."""

    ACCEPTED = "accepted"
    """Final."""
    NOT_FOUND = "not_found"
    """Not accepted so far. It may still be."""
    EXPIRED = "expired"
    """Final: it was not accepted, and never will be."""
    MAYBE_LOST = "maybe_lost"
    """The ledger lacks it, but may have accepted it before a restore. Submit the same bytes again."""
    MAYBE_LOST_FOR_GOOD = "maybe_lost_for_good"
    """Final: the same, but it can no longer be accepted. Only now is it safe to sign again."""


class Absent(Enum):
    """Why a coin cannot be spent."""

    SPENT_OR_MISSING = "spent_or_missing"
    """Final: it is spent, or there never was one with this owner and amount."""
    NOT_FOUND = "not_found"
    """Its parent is not accepted so far."""
    MAYBE_LOST = "maybe_lost"
    """Its parent is `Status.MAYBE_LOST`."""
    MAYBE_LOST_FOR_GOOD = "maybe_lost_for_good"
    """Final: its parent is `Status.MAYBE_LOST_FOR_GOOD`."""


@dataclass(frozen=True)
class Record:
    """An accepted payment, as the ledger keeps it."""

    signed: SignedPayment
    timestamp_us: int
    """Unix microseconds. It is above the timestamps of the payment's parents."""


class Client:
    """Balances over a few endpoints, retries with the same bytes, and fails over. Threads and forks may share one.

    What is not given is read from TOLLGATE_ENDPOINTS, TOLLGATE_TOKEN (or TOLLGATE_TOKEN_FILE) and
    TOLLGATE_CA, and the endpoint defaults to that of `tollgate up`. A call gives up after `deadline_s`, and
    waits at most `patience_s` for one answer from one endpoint.

    It uses three endpoints that it draws at random, so that many clients spread over them. They are in different
    zones if each URL is followed by `#` and its zone. With `in_order`, it uses only the first one that works.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        deadline_s: float = 30,
        patience_s: float = 4,
        in_order: bool = False,
    ) -> None:
        settings = Settings(endpoints, token, ca)
        order, links = (settings.endpoints, 1) if in_order else (spread(settings.endpoints), USUAL_LINKS)
        self._transport = Transport(list(map(url_of, order)), settings, deadline_s, patience_s, links)
        self._clock = Clock(self._node_time, self._has_passed)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @cached_property
    def ledger(self) -> Ledger:
        """The identity of the ledger, which signing needs. It is cached, so a new issuer or asset needs a new client."""
        return self._ask_for_ledger(math.inf)

    def _ask_for_ledger(self, at_most_s: float) -> Ledger:
        def read(reply: Json) -> Ledger:
            match reply:
                case {"id": str(ledger_id), "issuer": str(issuer)}:
                    current = reply.get("current_issuer")
                    assets = (
                        Asset(
                            it["code"],
                            it["decimals"],
                            it["issuer"],
                            it["redeemer"],
                            it.get("authority"),
                            it.get("may_seize", False),
                        )
                        for it in reply.get("assets", ())
                    )
                    return Ledger(ledger_id, issuer, None if current == issuer else current, tuple(assets))
            raise unexpected(reply)

        return self._look_up("/v1/ledger", read, at_most_s)

    def expiry(self, lifetime_s: int = DEFAULT_LIFETIME_S) -> int:
        """The expiry for a payment that is signed now. It also consults a node's clock, in case ours is wrong."""
        return self._clock.now() + lifetime_s

    def submit(self, payment: SignedPayment) -> None:
        """Returns once the payment is accepted, for good. Only `Rejected` means that it was not accepted.

        When many threads call it at once, their payments travel in batches.
        """
        self._transport.gatherer.add(payment, self._submit_gathered, may_block=True).result()

    def submit_later(self, payment: SignedPayment) -> Future[None]:
        """Starts a `submit`, and returns at once. The payment is in doubt until the future is done."""
        return self._transport.gatherer.add(payment, self._submit_gathered, may_block=False)

    def submit_all(self, payments: Iterable[SignedPayment]) -> list[TollgateError | None]:
        """Submits in batches. For each payment, returns None if it was accepted, or what `submit` would raise.

        It takes all of `payments` before it sends any. So if making one raises an error, nothing was sent.
        """
        return [outcome for batch in list(_batches(payments)) for outcome in self._submit_batch(batch)]

    def _submit_until(self, payments: Sequence[SignedPayment], deadline: float) -> list[TollgateError | None]:
        """Like `submit_all`, but it also ends at this monotonic time."""
        if len(payments) != 1 or deadline - time.monotonic() < self._transport.deadline_s:
            return [it for batch in _batches(payments) for it in self._submit_batch(batch, deadline=deadline)]
        try:
            # This travels in a batch with the payments of other threads.
            self.submit(payments[0])
        except TollgateError as failed:
            return [failed]
        return [None]

    def status(self, payment_id: str) -> Status:
        check_hex(payment_id, "a payment ID")
        return self._status(payment_id, math.inf)

    def _status(self, payment_id: str, at_most_s: float) -> Status:
        def read(reply: Json) -> Status:
            match reply if reply.get("id") == payment_id else None:
                case {"status": "accepted" | "not_found" | "expired" as status}:
                    return Status(status)
                case {"status": "maybe_lost", "for_good": bool(for_good)}:
                    return Status.MAYBE_LOST_FOR_GOOD if for_good else Status.MAYBE_LOST
            raise unexpected(reply)

        return self._look_up(f"/v1/payments/{payment_id}", read, at_most_s)

    def is_accepted(self, payment_id: str) -> bool:
        """False means not so far. `status` also tells whether the payment may still be accepted."""
        return self.status(payment_id) == Status.ACCEPTED

    def payment(self, payment_id: str) -> Record | None:
        """The payment itself, however old, or None if the ledger lacks it. It costs far more than its status."""
        check_hex(payment_id, "a payment ID")

        def read(reply: Json) -> Record | None:
            match reply if reply.get("id") == payment_id else None:
                case {"status": "accepted", "encoded": str(encoded), "timestamp_us": str(timestamp_us)}:
                    with suppress(ValueError, InvalidPayment):
                        record = Record(SignedPayment.decode(bytes.fromhex(encoded)), int(timestamp_us))
                        if record.signed.id == payment_id:
                            return record
                case {"status": "not_found" | "expired" | "maybe_lost"}:
                    return None
            raise unexpected(reply)

        return self._look_up(f"/v1/payments/{payment_id}/record", read)

    def coin(self, coin: Coin | CoinId | str) -> Coin | Absent:
        """The coin, if it is unspent. Given only an ID, the node reads the parent, which costs far more."""
        wanted = CoinId.parse(str(coin.id if isinstance(coin, Coin) else coin))
        query = f"?owner={coin.owner}&amount={coin.amount:d}" if isinstance(coin, Coin) else "?any_asset=true"
        query += f"&asset={coin.asset}" if isinstance(coin, Coin) and coin.asset else ""

        def read(reply: Json) -> Coin | Absent:
            match reply if reply.get("id") == str(wanted) else None:
                case {"status": "unspent", "owner": str(owner), "amount": str(amount)}:
                    return Coin(wanted, owner, int(amount), reply.get("asset", ""))
                case {"status": "spent_or_missing" | "not_found" as status}:
                    return Absent(status)
                case {"status": "maybe_lost", "for_good": bool(for_good)}:
                    return Absent.MAYBE_LOST_FOR_GOOD if for_good else Absent.MAYBE_LOST
            raise unexpected(reply)

        return self._look_up(f"/v1/coins/{wanted}{query}", read)

    def sweep(self, head: Coin, receipts: Iterable[Coin], *keys: SecretKey, expiry: int) -> Iterator[Coin]:
        """Gathers `receipts` into `head` by a chain of payments. Yields the new head as each is accepted.

        Every link has this `expiry`, and so the ID of every later head depends on it. Save it with `head` before
        you start, and choose another only when a sweep has completed or has raised `SweepExpired`.

        After `Rejected`, go on from the last head without the next receipt. After `BadHead`, find out what
        became of the head. After any other error, or if you stop early, later links may have been accepted:
        go on from the last head with the same expiry, however late it is, and the remaining receipts in the same
        order. That makes the same links.
        """
        links = self._links(head, receipts, keys, expiry)
        window: deque[SignedPayment] = deque()
        unbuilt: Exception | None = None

        def accepted_prefix(send: Send) -> int:
            failures = _send_batch(send, window)
            match failures[0]:
                case Expired() as expired:
                    self._clock.heard_expired(expiry)
                    raise SweepExpired(f"the link {window[0].id} expired") from expired
                case MaybeLost() as lost:
                    self._clock.heard_lost(expiry)
                    raise SweepExpired(f"the link {window[0].id} may have been lost in a restore") from lost
                case Rejected(input=0) as rejected:
                    raise BadHead(f"{window[0].payment.inputs[0].id}: {rejected}") from rejected
                case Exception() as failed if None not in failures:
                    raise failed
            # A link is accepted only after its parent, so the last ack covers all earlier links.
            return len(failures) - failures[::-1].index(None)

        while True:
            try:
                while len(window) < BATCH_PAYMENTS and (link := next(links, None)):
                    window.append(link)
            except Exception as error:  # noqa: BLE001 - Raised later, after the earlier links are yielded.
                unbuilt = error
            if not window:
                break
            try:
                accepted = self._transport.persist(accepted_prefix, InDoubt)
            except (SweepExpired, InDoubt) as stopped:
                # A link whose input is lost only waits for it, and then expires.
                if isinstance(stopped, SweepExpired) or stopped.code == "parent_unseen":
                    self._check_inputs(*window[0].payment.inputs)
                raise
            for _ in range(accepted):
                yield window.popleft().payment.coins[0]
        if unbuilt:
            raise unbuilt

    def _check_inputs(self, head: Coin, receipt: Coin) -> None:
        with suppress(Unavailable):
            if self.coin(head) in (Absent.MAYBE_LOST, Absent.MAYBE_LOST_FOR_GOOD):
                raise BadHead(f"{head.id}: a restore has lost it; go on from the last head that is unspent")
            if self.coin(receipt) == Absent.MAYBE_LOST_FOR_GOOD:
                raise Rejected("spent_or_missing", f"a restore has lost the receipt {receipt.id}", 1)

    def _links(
        self, head: Coin, receipts: Iterable[Coin], keys: Iterable[SecretKey], expiry: int
    ) -> Iterator[SignedPayment]:
        for receipt in receipts:
            link = sweep_link(head, receipt, expiry)
            head = link.coins[0]
            yield link.sign(self.ledger, *keys)

    def _submit_gathered(self, payments: list[SignedPayment], settle: Settle) -> None:
        if len(payments) == 1:
            self._submit_alone(payments[0])
            settle(0, None)
        else:
            for position, outcome in enumerate(self._submit_batch(payments, settle)):
                settle(position, outcome)

    def _submit_alone(self, payment: SignedPayment) -> None:
        def attempt(send: Send) -> None:
            reply = send("/v1/payments", _submission(payment))
            if (reply.get("id"), reply.get("status")) != (payment.id, "accepted"):
                raise unexpected(reply)

        try:
            self._transport.persist(attempt, InDoubt)
        except Expired:
            self._clock.heard_expired(payment.payment.expiry)
            raise
        except MaybeLost:
            self._clock.heard_lost(payment.payment.expiry)
            raise

    def _submit_batch(
        self,
        payments: Sequence[SignedPayment],
        on_final: Settle = lambda *_: None,
        deadline: float = math.inf,
    ) -> list[TollgateError | None]:
        final: dict[int, Rejected | None] = {}
        try_errors: dict[int, TryError] = {}

        def submit_the_rest(send: Send) -> None:
            rest = [i for i in range(len(payments)) if i not in final]
            for i, failed in zip(rest, _send_batch(send, [payments[i] for i in rest]), strict=True):
                if isinstance(failed, TryError):
                    try_errors[i] = failed
                else:
                    final[i] = failed
                    if failed:
                        failed.__cause__ = try_errors.get(i)
                    if isinstance(failed, Expired):
                        self._clock.heard_expired(payments[i].payment.expiry)
                    elif isinstance(failed, MaybeLost):
                        self._clock.heard_lost(payments[i].payment.expiry)
                    on_final(i, failed)
            if len(final) < len(payments):
                raise max((try_errors[i] for i in rest if i not in final), key=lambda it: it.pause_s)

        ending: TollgateError | None = None
        try:
            self._transport.persist(submit_the_rest, InDoubt, deadline - time.monotonic())
        except (InDoubt, Denied, RequestError) as error:
            ending = error

        def outcome(i: int) -> TollgateError | None:
            if i not in final and i in try_errors and isinstance(ending, InDoubt):
                return InDoubt(try_errors[i].why, try_errors[i].code)
            return final.get(i, ending)

        return [outcome(i) for i in range(len(payments))]

    def _node_time(self) -> int:
        def read(reply: Json) -> int:
            match reply:
                case {"time": int(unix_s)}:
                    return unix_s
            raise unexpected(reply)

        return self._look_up("/v1/ledger", read)

    def _has_passed(self, expiry: int) -> bool:
        """Asks about a made-up ID with this expiry. Without an answer, the first payment will show it."""
        with suppress(TollgateError):
            return self._status(f"{expiry:064x}", at_most_s=4) in (Status.EXPIRED, Status.MAYBE_LOST_FOR_GOOD)
        return False

    def _look_up(self, path: str, read: Callable[[Json], T], at_most_s: float = math.inf) -> T:
        return self._transport.persist(lambda send: read(send(path, None)), Unavailable, at_most_s)


def _submission(payment: SignedPayment) -> Json:
    return {"encoded": payment.encode().hex()}


def _send_batch(send: Send, payments: Sequence[SignedPayment]) -> list[Rejected | TryError | None]:
    try:
        reply = send("/v1/batches", {"payments": [_submission(payment) for payment in payments]})
    except Rejected as rejected:
        # A node rejects payments one by one, and never a batch.
        raise unexpected(rejected) from rejected
    outcomes = reply.get("outcomes")
    if not isinstance(outcomes, list) or len(outcomes) != len(payments):
        raise unexpected(reply)
    return list(map(_read_outcome, outcomes, payments))


def _read_outcome(outcome: Any, payment: SignedPayment) -> Rejected | TryError | None:
    match outcome:
        case {"status": "accepted", "id": about} if about == payment.id:
            return None
        # A payment that the node cannot decode has no ID.
        case {"status": "rejected", "error": error} if outcome.get("id", payment.id) == payment.id:
            return failure(error)
        case {"status": "retry", "error": {"retry": True} as error}:
            return failure(error)
    return unexpected(outcome)


def _batches(payments: Iterable[SignedPayment]) -> Iterator[list[SignedPayment]]:
    batch: list[SignedPayment] = []
    size = 0
    for payment in payments:
        batch.append(payment)
        size += len(payment.encode())
        if len(batch) == BATCH_PAYMENTS or size >= BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
