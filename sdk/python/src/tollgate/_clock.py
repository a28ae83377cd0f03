"""The time from which a client counts a payment's lifetime.

An expiry that is too early costs one `expired`, which is final. One that is a year ahead leaves the payment in
doubt for a year. So the client takes the earlier of its own clock and a node's, and ignores a clock only
when the ledger has shown it to be slow. If the two disagree, it asks whether the ledger has passed their midpoint.

The ledger's time can itself be ahead, and then stands still until true time has caught up. A client follows it
meanwhile, but must come back afterwards, or all its payments would expire too far ahead to be admitted.
"""

import math
import time
from collections.abc import Callable

# A clock counts as slow when it is this far behind the ledger. Good clocks differ by less.
_TOLERANCE_S = 10
# While a node's clock is followed in place of this machine's, it is read again this often.
_NODE_READING_LIFE_S = 10
# If this machine's clock gains this much on the monotonic one, it has slept or been set. A node tells which.
_JUMP_S = 1


class Clock:
    """Keeps other clocks as their distance from the monotonic one."""

    def __init__(self, read_node: Callable[[], int], has_passed: Callable[[int], bool]) -> None:
        self._read_node, self._has_passed = read_node, has_passed
        self._node: float | None = None
        self._node_read_at = -math.inf
        self._own_at_reading = math.inf
        self._lost = 0
        self._passed = 0
        self._floor = -math.inf

    def now(self) -> int:
        lost, self._lost = self._lost, 0
        if lost and lost > self._estimate() and self._has_passed(lost):
            self.heard_expired(lost)
        return self._estimate()

    def _estimate(self) -> int:
        own = time.time() - time.monotonic()
        has_jumped = own > self._own_at_reading + _JUMP_S
        is_own_slow = time.time() + _TOLERANCE_S < self._floor + time.monotonic()
        is_node_old = time.monotonic() >= self._node_read_at + _NODE_READING_LIFE_S
        if (node := self._node) is None or has_jumped or (is_own_slow and is_node_old):
            node = self._read_node() - time.monotonic()
            self._settle_dispute(time.time(), node + time.monotonic())
            self._node, self._node_read_at, self._own_at_reading = node, time.monotonic(), own
        floor, clocks = self._floor + time.monotonic(), (time.time(), node + time.monotonic())
        if plausible := [it for it in clocks if it + _TOLERANCE_S >= floor]:
            return int(max(min(plausible), floor))
        # Both clocks are behind the floor, so the ledger's time may have stood still.
        self._floor = self._passed - time.monotonic()
        return int(max(min(clocks), self._passed))

    def _settle_dispute(self, own: float, node: float) -> None:
        midpoint = int((own + node) / 2)
        is_open = 2**32 > midpoint > max(min(own, node), self._floor + time.monotonic()) + _TOLERANCE_S
        if is_open and self._has_passed(midpoint):
            self.heard_expired(midpoint)

    def heard_lost(self, expiry: int) -> None:
        """A covered parent is lost for good before its expiry, so `now` asks whether the ledger has passed it."""
        self._lost = max(self._lost, expiry)

    def heard_expired(self, expiry: int) -> None:
        """The ledger's time is past `expiry`. The node's clock is read again, in case it has been set."""
        self._passed = max(self._passed, expiry)
        self._floor = max(self._floor, expiry - time.monotonic())
        self._node = None
