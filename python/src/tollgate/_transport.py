"""Requests that survive the faults of nodes and networks.

Every request is safe to repeat, since the same bytes are the same payment. So whatever goes wrong, it is
made again, at the next endpoint if this one is to blame, until the deadline.
"""

import random
import ssl
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import httpx

from .errors import Denied, Rejected, RequestError, TollgateError

T = TypeVar("T")
Json = dict[str, Any]
Send = Callable[[str, Json | None], Json]
"""Makes one request to a path: a POST if there is a body, and otherwise a GET."""

_FIRST_PAUSE_S = 0.005
_LONGEST_PAUSE_S = 0.5
# A node that is cut off from the others says that there is no majority.
_CODES_THAT_BLAME_THE_ENDPOINT = {"shutting_down", "not_validating", "no_majority"}


@dataclass
class Setback(Exception):
    """Why one try failed."""

    why: str
    pause_s: float = 0.0
    move_on: bool = True


def failure(error: Json) -> Rejected | Setback:
    """Reads an error that is the answer to a question."""
    if error["retry"]:
        move_on = error["code"] in _CODES_THAT_BLAME_THE_ENDPOINT
        return Setback(error["message"], error["retry_after_ms"] / 1000, move_on)
    return Rejected(error["code"], error["message"], error.get("input"))


class Transport:
    def __init__(
        self,
        endpoints: Sequence[str],
        token: str | None,
        ca: str | None,
        deadline_s: float,
        patience_s: float,
    ) -> None:
        self._endpoints = [endpoint.strip().rstrip("/") for endpoint in endpoints]
        if not endpoints or not all(url.startswith(("http://", "https://")) for url in self._endpoints):
            raise ValueError(
                f"expected endpoints like http://host:port or https://host:port, not {endpoints}"
            )
        self._deadline_s, self._patience_s = deadline_s, patience_s
        self._turn = 0
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._http = httpx.Client(
            headers=headers, verify=ssl.create_default_context(cafile=ca), trust_env=False
        )

    def close(self) -> None:
        self._http.close()

    def persist(self, attempt: Callable[[Send], T], give_up: type[TollgateError]) -> T:
        """Calls `attempt` until it raises no `Setback`. At the deadline, raises `give_up`."""
        deadline = time.monotonic() + self._deadline_s
        backoff_s = _FIRST_PAUSE_S
        while True:
            turn = self._turn
            endpoint = self._endpoints[turn % len(self._endpoints)]
            timeout_s = min(self._patience_s, max(deadline - time.monotonic(), _FIRST_PAUSE_S))
            try:
                return attempt(self._sender(endpoint, timeout_s))
            except Setback as setback:
                # Of all the threads that failed in this turn, only the first moves on.
                if setback.move_on and self._turn == turn:
                    self._turn = turn + 1
                pause_s = max(setback.pause_s, backoff_s) * random.uniform(1, 1.5)
                if time.monotonic() + pause_s >= deadline:
                    raise give_up(f"{endpoint}: {setback.why}") from None
            time.sleep(pause_s)
            backoff_s = min(2 * backoff_s, _LONGEST_PAUSE_S)

    def _sender(self, endpoint: str, timeout_s: float) -> Send:
        def send(path: str, body: Json | None) -> Json:
            method = "GET" if body is None else "POST"
            try:
                return _read(self._http.request(method, endpoint + path, json=body, timeout=timeout_s))
            except httpx.RequestError as error:
                raise Setback(str(error) or type(error).__name__) from error

        return send


def _read(response: httpx.Response) -> Json:
    try:
        reply: Json = response.json()
    except ValueError:
        reply = {}
    if response.is_success and reply:
        return reply
    if response.is_success or "retry" not in reply:
        # It came from something in between, such as a proxy, and says nothing about the payment.
        raise Setback(f"an unexpected response, with status {response.status_code}")
    if response.status_code in (401, 403):
        raise Denied(reply["message"])
    if reply["retry"] or response.status_code == 422:
        raise failure(reply)
    raise RequestError(reply["message"])
