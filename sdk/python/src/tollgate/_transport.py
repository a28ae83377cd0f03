"""Requests that survive the faults of nodes and networks.

Every request is safe to repeat, since the same bytes are the same payment. So whatever goes wrong, it is
made again, where and when the balancer says, until the deadline.
"""

import math
import os
import random
import ssl
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from dataclasses import dataclass
from functools import partial
from threading import Lock, Thread
from typing import Any, Protocol, TypeVar

import httpx

from ._balancer import Balancer, Peer
from ._gatherer import Gatherer
from ._settings import Settings
from .errors import Denied, Expired, InDoubt, MaybeLost, Rejected, RequestError, Unavailable

T = TypeVar("T")
Json = dict[str, Any]

_REJECTIONS: dict[str, type[Rejected]] = {"expired": Expired, "maybe_lost": MaybeLost}
_FIRST_PAUSE_S = 0.005
_LONGEST_PAUSE_S = 0.5
# An endpoint that has been silent for this long is sent a request that it can answer at once.
_DOUBT_AFTER_S = 0.1
# That request may take this long, plus the endpoint's usual latency. It may need a new connection. The limit doubles
# whenever it passes, since the whole cluster may be far away, and each answer cuts it to so many times what that took.
_SIGN_OF_LIFE_WITHIN_S, _ROUND_TRIPS_FOR_A_SIGN = 0.25, 4


class Send(Protocol):
    def __call__(self, path: str, body: Json | None, method: str | None = None) -> Json:
        """Makes one request. By default it is a POST if there is a body, and otherwise a GET."""


@dataclass
class TryError(Exception):
    """Why one try failed."""

    why: str
    pause_s: float = 0.0
    elsewhere: bool = True
    """Whether another endpoint may do better."""
    code: str | None = None
    """Set if a node gave the reason."""


def unexpected(reply: object) -> TryError:
    """For a reply from something in between, such as a proxy. It says nothing about the payment."""
    return TryError(f"an unexpected response: {str(reply)[:200]}")


def failure(error: Any) -> Rejected | TryError:
    """Reads an error that is a node's answer, such as a rejection."""
    match error:
        case {"retry": True, "code": str(code), "message": str(message), "retry_after_ms": int(after_ms)}:
            # The HTTP server's own errors, such as `starting`, do not say. They all concern that node.
            elsewhere = error.get("retry_elsewhere", code != "rate_limited") is True
            return TryError(f"{message} ({code})", after_ms / 1000, elsewhere, code)
        case {"retry": False, "code": str(code), "message": str(message)}:
            return _REJECTIONS.get(code, Rejected)(code, message, error.get("input"))
    return unexpected(error)


class _Liveness:
    """The latest check of one endpoint. Of all the threads that wait for it, one makes the check."""

    def __init__(self) -> None:
        self.lock = Lock()
        self.checked_at, self.is_alive = 0.0, True


class _Connections:
    """What one process must not share with another.

    The child of a fork would read responses that are meant for its parent, and inherit locks that nobody will release.
    """

    def __init__(self, urls: list[str], links: int, token: str | None, tls: ssl.SSLContext) -> None:
        self.balancer = Balancer(urls, links)
        self.gatherer = Gatherer()
        self.sign_of_life_s = _SIGN_OF_LIFE_WITHIN_S
        self.liveness = {url: _Liveness() for url in urls}
        self.http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"} if token else {},
            verify=tls,
            trust_env=False,
            # The windows bound the connections.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=64),
        )


class Transport:
    def __init__(
        self, urls: list[str], settings: Settings, deadline_s: float, patience_s: float, links: int
    ) -> None:
        self.deadline_s, self._patience_s = deadline_s, patience_s
        self._connect = partial(_Connections, urls, links, settings.token, settings.tls)
        self._by_process = {os.getpid(): self._connect()}

    @property
    def _connections(self) -> _Connections:
        """This goes by the process ID, since a server that forks from C runs none of Python's hooks."""
        if (pid := os.getpid()) not in self._by_process:
            self._by_process.setdefault(pid, self._connect())
            # An ancestor's ID may be given to a descendant one day.
            self._by_process = {pid: self._by_process[pid]}
        return self._by_process[pid]

    @property
    def _balancer(self) -> Balancer:
        return self._connections.balancer

    @property
    def gatherer(self) -> Gatherer:
        return self._connections.gatherer

    def close(self) -> None:
        self._connections.http.close()

    def persist(
        self, attempt: Callable[[Send], T], give_up: type[InDoubt | Unavailable], at_most_s: float = math.inf
    ) -> T:
        """Calls `attempt` until it raises no `TryError`. At the deadline, raises `give_up`."""
        deadline = time.monotonic() + min(self.deadline_s, at_most_s)
        failures, why = 0, "the client has too many requests open"
        answered: TryError | None = None
        while place := self._balancer.take(failures > 0, deadline):
            peer, sent = place
            timeout_s = min(self._patience_s, max(deadline - sent, _FIRST_PAUSE_S))
            try:
                result = attempt(self._sender(peer, timeout_s))
            except Rejected as rejected:
                self._balancer.note_answer(peer, sent, failures > 0)
                raise rejected from answered
            except TryError as failed_try:
                failures, why = failures + 1, f"{peer.url}: {failed_try.why}"
                # The deadline usually cuts the last try short, and that alone would explain nothing.
                if failed_try.code:
                    answered = failed_try
                elif answered:
                    why += f"; before that: {answered.why}"
                pause_s = self._recover(peer, failed_try, failures)
            else:
                self._balancer.note_answer(peer, sent, failures > 0)
                connections, enough_s = self._connections, _ROUND_TRIPS_FOR_A_SIGN * (time.monotonic() - sent)
                connections.sign_of_life_s = max(
                    _SIGN_OF_LIFE_WITHIN_S, min(connections.sign_of_life_s, enough_s)
                )
                return result
            finally:
                self._balancer.release(peer, sent)
            if time.monotonic() + pause_s >= deadline:
                break
            time.sleep(pause_s)
        raise give_up(why, answered.code if answered else None)

    def _recover(self, peer: Peer, failed_try: TryError, failures: int) -> float:
        """Tells the balancer what went wrong, and says how long to wait."""
        # An overloaded shard is no reason to send less to the others.
        is_full = failed_try.code == "overloaded" and failed_try.elsewhere
        is_closed = failed_try.code in ("not_validating", "shutting_down")
        if is_full or is_closed or failed_try.code == "rate_limited":
            self._balancer.cut_window(peer)
        pause_s = min(_FIRST_PAUSE_S * 2.0 ** min(failures - 1, 7), _LONGEST_PAUSE_S)
        # All the endpoints in use may be cut off. But other endpoints are no cure for overload.
        rests = failed_try.code is None or is_closed
        rests |= not is_full and failures >= self._balancer.links
        if not (failed_try.elsewhere and self._balancer.shun(peer, rests)):
            pause_s = max(pause_s, failed_try.pause_s)
        return pause_s * random.uniform(1, 1.5)

    def _sender(self, peer: Peer, timeout_s: float) -> Send:
        def send(path: str, body: Json | None, method: str | None = None) -> Json:
            method = method or ("GET" if body is None else "POST")
            try:
                return _read(
                    self._connections.http.request(method, peer.url + path, json=body, timeout=timeout_s)
                )
            except httpx.RequestError as error:
                raise TryError(str(error) or type(error).__name__) from error

        def send_and_watch(path: str, body: Json | None, method: str | None = None) -> Json:
            """A machine that has lost power resets no connection, so this thread stays free to notice it."""
            reply: Future[Json] = Future()

            def run() -> None:
                try:
                    reply.set_result(send(path, body, method))
                except Exception as error:  # noqa: BLE001 - Raised by the thread that waits.
                    reply.set_exception(error)

            Thread(target=run, daemon=True).start()
            while not wait([reply], _DOUBT_AFTER_S).done:
                if self._balancer.has_other_than(peer) and not self._is_alive(peer) and not reply.done():
                    raise TryError("no sign of life")
            return reply.result()

        # The last endpoint is waited for, since the fault may lie with this machine or with the whole network.
        return send_and_watch if self._balancer.has_other_than(peer) else send

    def _is_alive(self, peer: Peer) -> bool:
        liveness = self._connections.liveness[peer.url]
        with liveness.lock:
            if time.monotonic() < peer.answered_at + _DOUBT_AFTER_S:
                return True
            if time.monotonic() >= liveness.checked_at + _DOUBT_AFTER_S:
                limit_s = self._connections.sign_of_life_s
                try:
                    self._connections.http.get(peer.url + "/v1/ledger", timeout=limit_s + peer.latency_s)
                    liveness.is_alive = True
                except httpx.RequestError as error:
                    # A node that is stopping takes no new connections, and still answers on the old ones.
                    liveness.is_alive = not isinstance(error, httpx.TimeoutException)
                    if not liveness.is_alive:
                        self._connections.sign_of_life_s = min(2 * limit_s, self._patience_s)
                liveness.checked_at = time.monotonic()
            return liveness.is_alive


def _read(response: httpx.Response) -> Json:
    try:
        reply = response.json()
    except ValueError:
        reply = response.text
    match response.status_code, reply:
        case 200, dict(answer):
            return answer
        # A deletion that is repeated finds nothing.
        case (204, "") | (404, {"code": "no_such_webhook"}) if response.request.method == "DELETE":
            return {}
        case (422, {"retry": False}) | (408 | 429 | 503, {"retry": True}):
            raise failure(reply)
        case 401 | 403, {"retry": False, "message": str(message)}:
            raise Denied(message)
        case 400 | 404 | 405 | 409 | 413, {"retry": False, "message": str(message)}:
            raise RequestError(message)
    raise unexpected(f"{response.status_code} {reply}")
