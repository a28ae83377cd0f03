"""Gathers concurrent submissions into batches, since an HTTP call costs far more than the payment in it.

While callers are few, a payment goes at once. Otherwise it joins a batch, which leaves when another call ends.
journal/decisions/python-batches.md has the figures.
"""

import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from threading import Condition, Thread

from .errors import InDoubt
from .payment import SignedPayment

BATCH_PAYMENTS = 500
BATCH_BYTES = 1 << 20

_CALLS_AT_ONCE = 4
# Once payments share batches, fewer calls leave more of the interpreter to the callers.
_CROWDED_CALLS_AT_ONCE = 2
# The calls under way may be waiting for a shard, or for a parent that is in this very batch.
_LONGEST_WAIT_S = 0.02
# The callers of a batch come back one by one. Without this wait, the first would take the free call alone.
_CROWD_RETURNS_WITHIN_S = 0.001

Settle = Callable[[int, Exception | None], None]
"""Gives the outcome of the payment at a position. Only the first counts."""
Submit = Callable[[list[SignedPayment], Settle], None]
"""It settles every payment, or raises what becomes of the rest."""


@dataclass
class _Batch:
    payments: list[SignedPayment] = field(default_factory=list)
    outcomes: list[Future[None]] = field(default_factory=list)
    size: int = 0
    is_closed: bool = False

    def add(self, payment: SignedPayment, size: int) -> Future[None]:
        outcome: Future[None] = Future()
        # A payment cannot be called back, so neither can its future be cancelled.
        outcome.set_running_or_notify_cancel()
        self.payments.append(payment)
        self.outcomes.append(outcome)
        self.size += size
        return outcome

    def is_full(self) -> bool:
        return len(self.payments) == BATCH_PAYMENTS or self.size >= BATCH_BYTES

    def settle(self, position: int, error: Exception | None) -> None:
        if (outcome := self.outcomes[position]).done():
            return
        if error:
            outcome.set_exception(error)
        else:
            outcome.set_result(None)

    def fail(self, error: Exception) -> None:
        for position in range(len(self.payments)):
            self.settle(position, error)


class Gatherer:
    """Threads may share it, and processes may not."""

    def __init__(self) -> None:
        self._changed = Condition()
        self._open: _Batch | None = None
        self._calls = 0
        self._is_crowded = False
        """Whether the last batch had several payments. The first of its callers to return must not go alone."""

    def add(self, payment: SignedPayment, submit: Submit, *, may_block: bool) -> Future[None]:
        """With `may_block`, a payment that goes alone is sent by this thread."""
        size = len(payment.encode())
        with self._changed:
            if self._open and not self._open.is_full():
                return self._open.add(payment, size)
            batch = _Batch()
            outcome = batch.add(payment, size)
            goes_alone = may_block and not self._is_crowded and self._has_room()
            if goes_alone:
                self._calls += 1
            else:
                self._open = batch
        if goes_alone:
            self._send(batch, submit)
        else:
            # Starting a thread lets others run. With the lock held, they would all queue for it.
            self._start(batch, submit)
        return outcome

    def _start(self, batch: _Batch, submit: Submit) -> None:
        try:
            Thread(target=self._gather, args=(batch, submit), daemon=True).start()
        except BaseException as error:
            # Other callers may have joined the batch, and would wait for ever.
            if self._close(batch):
                batch.fail(InDoubt(f"no thread could send the payment: {error!r}"))
            raise

    def _close(self, batch: _Batch) -> bool:
        """Only one caller gets true, and must settle the batch."""
        with self._changed:
            if self._open is batch:
                self._open = None
            was_closed, batch.is_closed = batch.is_closed, True
            return not was_closed

    def _has_room(self) -> bool:
        return self._calls < (_CROWDED_CALLS_AT_ONCE if self._is_crowded else _CALLS_AT_ONCE)

    def _gather(self, batch: _Batch, submit: Submit) -> None:
        if self._is_crowded:
            time.sleep(_CROWD_RETURNS_WITHIN_S)
        with self._changed:
            self._changed.wait_for(self._has_room, _LONGEST_WAIT_S)
            if not self._close(batch):
                return
            self._is_crowded = len(batch.payments) > 1
            self._calls += 1
        self._send(batch, submit)

    def _send(self, batch: _Batch, submit: Submit) -> None:
        try:
            submit(batch.payments, batch.settle)
        except Exception as error:  # noqa: BLE001 - Raised by those who wait.
            batch.fail(error)
        finally:
            with self._changed:
                self._calls -= 1
                self._changed.notify()
