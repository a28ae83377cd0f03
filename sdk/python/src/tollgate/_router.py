"""Which endpoint a request goes to. The rules are those of the Rust client."""

import time
from bisect import bisect_right
from collections.abc import Callable, Sequence
from typing import Any

_REFRESH_EVERY_S = 1.0
# An endpoint that has failed gets no requests for its shards for this long. By then those have new leaders.
_AVOID_FOR_S = 5.0


class Router:
    """Keeps to one endpoint until it fails. Given `fetch_leaders`, it prefers the leader of a request's home.

    Leaders are only a hint, since any node takes any request. One that is not among `endpoints` is ignored, so
    a credential never goes to an address that the caller did not give.
    """

    def __init__(self, endpoints: Sequence[str], fetch_leaders: Callable[[str], Any] | None) -> None:
        self._endpoints, self._fetch_leaders = endpoints, fetch_leaders
        self._place = 0
        self._avoided_until = dict.fromkeys(endpoints, 0.0)
        self._ranges: list[tuple[int, str]] = []
        self._refresh_at = 0.0

    def route(self, payment_id: str | None) -> str:
        """The endpoint for a request about this payment or one of its coins."""
        if payment_id is not None and self._fetch_leaders:
            if time.monotonic() >= self._refresh_at:
                self._refresh(self._fetch_leaders)
            ranges = self._ranges
            if after := bisect_right(ranges, int(payment_id[:8], 16), key=lambda it: it[0]):
                leader = ranges[after - 1][1]
                if self._avoided_until.get(leader, float("inf")) <= time.monotonic():
                    return leader
        return self._endpoints[self._place]

    def blame(self, endpoint: str) -> None:
        """Notes a failure. If several threads fail at one endpoint together, the client moves on only once."""
        self._avoided_until[endpoint] = time.monotonic() + _AVOID_FOR_S
        place = self._place
        if self._endpoints[place] == endpoint:
            self._place = (place + 1) % len(self._endpoints)

    def _refresh(self, fetch_leaders: Callable[[str], Any]) -> None:
        self._refresh_at = time.monotonic() + _REFRESH_EVERY_S
        endpoint = self._endpoints[self._place]
        try:
            ranges = fetch_leaders(endpoint)["ranges"]
            self._ranges = [(int(it["first_prefix"]), str(it["url"])) for it in ranges]
        except Exception:  # noqa: BLE001 - A hint must never fail the request that it is for.
            self.blame(endpoint)
