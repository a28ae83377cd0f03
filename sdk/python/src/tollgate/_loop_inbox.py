"""Hands outcomes from other threads to an event loop, which is woken once for all that come together.

`asyncio.wrap_future` wakes it for each, and each time the threads then pass the interpreter back and forth.
"""

import asyncio
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from threading import Lock


class LoopInbox:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._lock = Lock()
        self._ended: list[tuple[asyncio.Future[None], Future[None]]] = []

    def watch(self, outcome: Future[None]) -> asyncio.Future[None]:
        waiter: asyncio.Future[None] = self.loop.create_future()
        outcome.add_done_callback(partial(self._post, waiter))
        return waiter

    def _post(self, waiter: asyncio.Future[None], outcome: Future[None]) -> None:
        with self._lock:
            is_first = not self._ended
            self._ended.append((waiter, outcome))
        if is_first:
            # Nobody waits in a loop that has been closed.
            with suppress(RuntimeError):
                self.loop.call_soon_threadsafe(self._deliver)

    def _deliver(self) -> None:
        with self._lock:
            ended, self._ended = self._ended, []
        for waiter, outcome in ended:
            if waiter.cancelled():
                continue
            if error := outcome.exception():
                waiter.set_exception(error)
            else:
                waiter.set_result(None)
