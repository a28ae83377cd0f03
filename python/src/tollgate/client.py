"""Calls to a cluster, over its HTTP API."""

import os
import random
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from enum import Enum
from functools import cached_property
from itertools import islice
from pathlib import Path
from typing import Self

from ._transport import Json, Send, Setback, Transport, failure
from .coins import sweep_link
from .errors import InDoubt, Rejected, Unavailable
from .keys import Ledger, SecretKey
from .payment import Coin, CoinId, SignedPayment, check_hex

LOCAL_ENDPOINT = "http://127.0.0.1:7400"

_BATCH_PAYMENTS = 500
_BATCH_BYTES = 1 << 20


class Absent(Enum):
    """Why a coin cannot be spent."""

    SPENT = "spent"
    NOT_FOUND = "not_found"
    """Its parent is not accepted so far, or has no such output."""


class Client:
    """Retries with the same bytes, and fails over between endpoints. Threads may share one.

    What is not given is read from TOLLGATE_ENDPOINTS, TOLLGATE_TOKEN (or TOLLGATE_TOKEN_FILE) and
    TOLLGATE_CA, and the endpoint defaults to that of `tollgate up`. A call gives up after `deadline_s`, and
    waits at most `patience_s` for one answer from one endpoint.

    The endpoints are tried in a random order, so that many clients spread over them, unless `in_order`.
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
        if endpoints is None:
            endpoints = os.environ.get("TOLLGATE_ENDPOINTS", LOCAL_ENDPOINT)
        if isinstance(endpoints, str):
            endpoints = endpoints.split(",")
        if not in_order:
            endpoints = random.SystemRandom().sample(endpoints, len(endpoints))
        if token is None:
            path = os.environ.get("TOLLGATE_TOKEN_FILE")
            token = Path(path).read_text() if path else os.environ.get("TOLLGATE_TOKEN", "")
        ca = os.fspath(ca) if ca else os.environ.get("TOLLGATE_CA")
        self._transport = Transport(endpoints, token.strip(), ca, deadline_s, patience_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @cached_property
    def ledger(self) -> Ledger:
        """What one needs to sign. It is asked for once."""
        reply = self._look_up("/v1/ledger")
        return Ledger(reply["id"], reply["issuer"])

    def submit(self, payment: SignedPayment) -> None:
        """Returns once the payment is accepted, for good. Otherwise raises `Rejected` or `InDoubt`."""
        self._transport.persist(lambda send: send("/v1/payments", _submission(payment)), InDoubt)

    def submit_all(self, payments: Iterable[SignedPayment]) -> list[Rejected | InDoubt | None]:
        """Submits in batches. For each payment, returns None if it was accepted, or else the error."""
        return [outcome for batch in _batches(payments) for outcome in self._submit_batch(batch)]

    def is_accepted(self, payment_id: str) -> bool:
        """False means not so far: a payment in doubt may still be accepted."""
        check_hex(payment_id, "a payment ID")
        return bool(self._look_up(f"/v1/payments/{payment_id}")["status"] == "accepted")

    def coin(self, coin_id: CoinId | str) -> Coin | Absent:
        """The coin, if it is unspent."""
        coin_id = CoinId.parse(str(coin_id))
        reply = self._look_up(f"/v1/coins/{coin_id}")
        if reply["status"] == "unspent":
            return Coin(coin_id, reply["owner"], int(reply["amount"]))
        return Absent(reply["status"])

    def sweep(self, head: Coin, receipts: Iterable[Coin], *keys: SecretKey) -> Iterator[Coin]:
        """Gathers `receipts` into `head` by a chain of payments. Yields the new head as each is accepted.

        After `Rejected`, go on from the last head without the next receipt. After `InDoubt`, go on with it
        and the rest in the same order, which makes the same links.
        """
        links = self._links(head, receipts, keys)
        window: deque[SignedPayment] = deque()

        def accepted_prefix(send: Send) -> int:
            failures = _send_batch(send, window)
            if failures[0] is not None:
                raise failures[0]
            return next((i for i, failed in enumerate(failures) if failed is not None), len(window))

        while True:
            window.extend(islice(links, _BATCH_PAYMENTS - len(window)))
            if not window:
                return
            for _ in range(self._transport.persist(accepted_prefix, InDoubt)):
                yield window.popleft().payment.coins[0]

    def _links(
        self, head: Coin, receipts: Iterable[Coin], keys: Iterable[SecretKey]
    ) -> Iterator[SignedPayment]:
        for receipt in receipts:
            link = sweep_link(head, receipt)
            head = link.coins[0]
            yield link.sign(self.ledger, *keys)

    def _submit_batch(self, payments: Sequence[SignedPayment]) -> list[Rejected | InDoubt | None]:
        final: dict[int, Rejected | None] = {}

        def submit_the_rest(send: Send) -> None:
            rest = [i for i in range(len(payments)) if i not in final]
            failures = dict(zip(rest, _send_batch(send, (payments[i] for i in rest)), strict=True))
            final.update({i: failed for i, failed in failures.items() if not isinstance(failed, Setback)})
            if setbacks := [failed for failed in failures.values() if isinstance(failed, Setback)]:
                raise max(setbacks, key=lambda setback: setback.pause_s)

        doubt = None
        try:
            self._transport.persist(submit_the_rest, InDoubt)
        except InDoubt as error:
            doubt = error
        return [final.get(i, doubt) for i in range(len(payments))]

    def _look_up(self, path: str) -> Json:
        return self._transport.persist(lambda send: send(path, None), Unavailable)


def _submission(payment: SignedPayment) -> Json:
    return {"encoded": payment.encode().hex()}


def _send_batch(send: Send, payments: Iterable[SignedPayment]) -> list[Rejected | Setback | None]:
    outcomes = send("/v1/batches", {"payments": [_submission(payment) for payment in payments]})["outcomes"]
    return [None if outcome["status"] == "accepted" else failure(outcome["error"]) for outcome in outcomes]


def _batches(payments: Iterable[SignedPayment]) -> Iterator[list[SignedPayment]]:
    batch: list[SignedPayment] = []
    size = 0
    for payment in payments:
        batch.append(payment)
        size += len(payment.encode())
        if len(batch) == _BATCH_PAYMENTS or size >= _BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
