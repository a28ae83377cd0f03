"""The time from which a client counts a payment's lifetime.

An expiry that is too early costs one `expired`, which is final. One that is a year ahead leaves the payment in
doubt for a year. So the client takes the earlier of its own clock and a node's, and passes over a clock only
when the ledger has shown it to be slow.
"""

import math
import time
from collections.abc import Callable

# A clock counts as slow when it is this far behind the ledger. Good clocks differ by less.
_TOLERANCE_S = 10


class Clock:
    """Keeps other clocks as their distance from the monotonic one."""

    def __init__(self, read_node: Callable[[], int]) -> None:
        self._read_node = read_node
        self._node: float | None = None
        self._floor = -math.inf

    def now(self) -> int:
        if (node := self._node) is None:
            node = self._node = self._read_node() - time.monotonic()
        floor = self._floor + time.monotonic()
        plausible = [it for it in (time.time(), node + time.monotonic()) if it + _TOLERANCE_S >= floor]
        return int(max(min(plausible, default=floor), floor))

    def heard_expired(self, expiry: int) -> None:
        """The ledger's time is past `expiry`. The node's clock is read again, in case this machine has slept."""
        self._floor = max(self._floor, expiry - time.monotonic())
        self._node = None
