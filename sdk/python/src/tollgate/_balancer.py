"""Which endpoint a request goes to, and when. These are the rules for clients in docs/protocol.md.

A request here is one HTTP call, which has a thread to itself. So the windows are smaller than the Rust client's,
and a request that is held back is a thread that waits.
"""

import math
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import zip_longest
from threading import Condition

USUAL_LINKS = 3
_REST_AFTER_FAILURE_S = 5.0
_REST_WHEN_SLOW_S = 30.0
_REVIEW_EVERY_S = 10.0
_EXPLORE_ONE_IN = 6
# An endpoint that has refused owes nothing, and would otherwise look the best.
_SHUN_FOR_S = 0.5
_FORGET_OVER_S = 2.0
# An endpoint of which nothing is known is taken to be a little quicker than the others, so that it is tried.
_OPTIMISM = 0.8
# A request that takes longer is waiting for a shard or a parent, so it no longer counts against its endpoint.
_LONGEST_WAIT_S = 0.5
_FIRST_WINDOW, _SMALLEST_WINDOW, _LARGEST_WINDOW = 64.0, 2.0, 1024.0
# The refusals within this time count as one, and keep their places in the window for as long.
_CUT_GAP_S = 0.1
_LARGEST_BUDGET = 64.0
_RETRIES_PER_S = 20.0
_POLL_S = 0.02


def spread(endpoints: Sequence[str]) -> list[str]:
    """A random order, in which endpoints whose zones follow a `#` take turns by zone."""
    zones: dict[str, list[str]] = {}
    for endpoint in random.SystemRandom().sample(endpoints, len(endpoints)):
        zones.setdefault(endpoint.partition("#")[2], []).append(endpoint)
    return [endpoint for turn in zip_longest(*zones.values()) for endpoint in turn if endpoint is not None]


@dataclass(eq=False)
class Peer:
    """What a client knows of one endpoint. Times are those of `time.monotonic`."""

    url: str
    latency_s: float = 0.0
    answered_at: float = -math.inf
    shunned_until: float = -math.inf
    rests_until: float = -math.inf
    window: float = _FIRST_WINDOW
    cut_at: float = -math.inf
    refused_since_cut: int = 0
    sent_at: list[float] = field(default_factory=list)
    """When each open request was sent."""

    def load(self, now: float) -> int:
        return sum(now < sent + _LONGEST_WAIT_S for sent in self.sent_at)

    def has_room(self, now: float) -> bool:
        refused = self.refused_since_cut if now < self.cut_at + _CUT_GAP_S else 0
        return self.load(now) + refused < self.window


class Balancer:
    """Uses the first `links` of the endpoints that are not resting. Threads may share it."""

    def __init__(self, urls: Sequence[str], links: int) -> None:
        self._peers, self._links = [Peer(url) for url in urls], min(links, len(urls))
        self._changed = Condition()
        self._typical_s = 0.0
        self._budget, self._budget_at = _LARGEST_BUDGET, time.monotonic()
        self._review_at = time.monotonic() + _REVIEW_EVERY_S

    def take(self, is_retry: bool, deadline: float) -> tuple[Peer, float] | None:
        """Waits for a place in a window, and gives its endpoint and the time. Pass both to `release`."""
        with self._changed:
            while True:
                now = time.monotonic()
                self._earn(_RETRIES_PER_S * (now - self._budget_at))
                self._budget_at = now
                self._review(now)
                peers = [peer for peer in self._in_use(now) if peer.has_room(now)]
                if peers and (self._budget >= 1 or not is_retry):
                    peer = min(peers, key=lambda it: (now < it.shunned_until, self._cost(it, now)))
                    peer.sent_at.append(now)
                    self._budget -= is_retry
                    return peer, now
                if now >= deadline:
                    return None
                self._changed.wait(_POLL_S)

    def release(self, peer: Peer, sent: float) -> None:
        with self._changed:
            peer.sent_at.remove(sent)
            self._changed.notify()

    def note_answer(self, peer: Peer, sent: float, was_retry: bool) -> None:
        """Notes a final answer. Refusals are never samples of latency, since they are quick."""
        with self._changed:
            now = time.monotonic()
            took_s = min(now - sent, _LONGEST_WAIT_S)
            kept = min(0.9, math.exp((peer.answered_at - now) / 0.1))
            peer.latency_s, peer.answered_at = kept * peer.latency_s + (1 - kept) * took_s, now
            self._typical_s = 0.9 * (self._typical_s or took_s) + 0.1 * took_s
            if 2 * peer.load(now) >= peer.window:
                peer.window = min(_LARGEST_WINDOW, peer.window + (1 if peer.cut_at == -math.inf else 1 / 16))
            self._earn(2 if was_retry else 0.2)

    def cut_window(self, peer: Peer) -> None:
        with self._changed:
            now = time.monotonic()
            if now >= peer.cut_at + _CUT_GAP_S:
                peer.window = max(_SMALLEST_WINDOW, 0.8 * peer.window)
                peer.cut_at, peer.refused_since_cut = now, 0
            peer.refused_since_cut += 1

    def shun(self, peer: Peer, rests: bool) -> bool:
        """Makes it the last choice, or lets another stand in for it. Says whether another may do better."""
        with self._changed:
            now = time.monotonic()
            peer.shunned_until = now + _SHUN_FOR_S
            if rests:
                peer.rests_until = now + _REST_AFTER_FAILURE_S
            return any(other.shunned_until <= now for other in self._in_use(now))

    @property
    def links(self) -> int:
        return self._links

    def has_other_than(self, peer: Peer) -> bool:
        """Whether some other endpoint is not known to be in trouble."""
        return any(other is not peer and other.rests_until <= time.monotonic() for other in self._peers)

    def _in_use(self, now: float) -> list[Peer]:
        """Resting endpoints are a last resort, since nothing tells whether a link to them is up."""
        fit = [peer for peer in self._peers if peer.rests_until <= now]
        return fit[: self._links] or [min(self._peers, key=lambda peer: peer.rests_until)]

    def _cost(self, peer: Peer, now: float) -> float:
        known = math.exp((peer.answered_at - now) / _FORGET_OVER_S)
        latency_s = known * peer.latency_s + (1 - known) * _OPTIMISM * self._typical_s
        return (latency_s + 0.002) * (len(peer.sent_at) + 1)

    def _earn(self, retries: float) -> None:
        self._budget = min(_LARGEST_BUDGET, self._budget + retries)

    def _review(self, now: float) -> None:
        """Now and then the slowest endpoint rests, so that no client keeps an unlucky set for ever."""
        if now < self._review_at or not 1 < self._links < len(self._peers):
            return
        self._review_at = now + _REVIEW_EVERY_S
        peers = sorted(self._in_use(now), key=lambda peer: peer.latency_s)
        if peers[-1].latency_s > 2 * peers[0].latency_s or random.randrange(_EXPLORE_ONE_IN) == 0:
            peers[-1].rests_until = now + _REST_WHEN_SLOW_S
