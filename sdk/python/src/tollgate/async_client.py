"""The client, for asyncio."""

import asyncio
from collections.abc import Iterable
from typing import Self

from ._loop_inbox import LoopInbox
from .client import Absent, Client, Record, Status
from .errors import TollgateError
from .keys import Ledger
from .payment import DEFAULT_LIFETIME_S, Coin, CoinId, SignedPayment


class AsyncClient:
    """A `Client` whose calls never block the event loop. They mean what that class says.

    Any number of tasks may wait in `submit`, and their payments travel in batches. Each other call takes a thread of the
    loop's executor. Cancelling a submission does not stop the payment: it is in doubt.
    """

    def __init__(self, client: Client | None = None) -> None:
        self._client = client or Client()
        self._inbox: LoopInbox | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._client.close()

    async def submit(self, payment: SignedPayment) -> None:
        loop, inbox = asyncio.get_running_loop(), self._inbox
        if inbox is None or inbox.loop is not loop:
            inbox = self._inbox = LoopInbox(loop)
        await inbox.watch(self._client.submit_later(payment))

    async def submit_all(self, payments: Iterable[SignedPayment]) -> list[TollgateError | None]:
        return await asyncio.to_thread(self._client.submit_all, payments)

    async def ledger(self) -> Ledger:
        return await asyncio.to_thread(lambda: self._client.ledger)

    async def expiry(self, lifetime_s: int = DEFAULT_LIFETIME_S) -> int:
        return await asyncio.to_thread(self._client.expiry, lifetime_s)

    async def status(self, payment_id: str) -> Status:
        return await asyncio.to_thread(self._client.status, payment_id)

    async def is_accepted(self, payment_id: str) -> bool:
        return await asyncio.to_thread(self._client.is_accepted, payment_id)

    async def payment(self, payment_id: str) -> Record | None:
        return await asyncio.to_thread(self._client.payment, payment_id)

    async def coin(self, coin: Coin | CoinId | str) -> Coin | Absent:
        return await asyncio.to_thread(self._client.coin, coin)
