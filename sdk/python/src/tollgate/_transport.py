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
import tenacity

from ._router import Router
from .errors import Denied, Expired, InDoubt, Rejected, RequestError, Unavailable

T = TypeVar("T")
Json = dict[str, Any]
Send = Callable[[str, Json | None], Json]
"""Makes one request to a path: a POST if there is a body, and otherwise a GET."""

_FIRST_PAUSE_S = 0.005
_LONGEST_PAUSE_S = 0.5
_LEADERS_WITHIN_S = 1.0
# A node that is cut off from the others says that there is no majority.
_CODES_THAT_BLAME_THE_ENDPOINT = {"shutting_down", "not_validating", "no_majority"}


@dataclass
class TryError(Exception):
    """Why one try failed."""

    why: str
    pause_s: float = 0.0
    move_on: bool = True
    code: str | None = None
    """Set if a node gave the reason."""


def unexpected(reply: object) -> TryError:
    """For a reply from something in between, such as a proxy. It says nothing about the payment."""
    return TryError(f"an unexpected response: {str(reply)[:200]}")


def failure(error: Any) -> Rejected | TryError:
    """Reads an error that is a node's answer, such as a rejection."""
    match error:
        case {"retry": True, "code": str(code), "message": str(message), "retry_after_ms": int(after_ms)}:
            return TryError(
                f"{message} ({code})", after_ms / 1000, code in _CODES_THAT_BLAME_THE_ENDPOINT, code
            )
        case {"retry": False, "code": str(code), "message": str(message)}:
            return (Expired if code == "expired" else Rejected)(code, message, error.get("input"))
    return unexpected(error)


class Transport:
    def __init__(
        self,
        endpoints: Sequence[str],
        token: str | None,
        ca: str | None,
        deadline_s: float,
        patience_s: float,
        to_home: bool,
    ) -> None:
        self._endpoints = [endpoint.strip().rstrip("/") for endpoint in endpoints]
        if not endpoints or not all(url.startswith(("http://", "https://")) for url in self._endpoints):
            raise ValueError(
                f"expected endpoints like http://host:port or https://host:port, not {endpoints}"
            )
        self._deadline_s, self._patience_s = deadline_s, patience_s
        self._router = Router(self._endpoints, self._fetch_leaders if to_home else None)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._http = httpx.Client(
            headers=headers, verify=ssl.create_default_context(cafile=ca), trust_env=False
        )

    def close(self) -> None:
        self._http.close()

    def persist(
        self, attempt: Callable[[Send], T], give_up: type[InDoubt | Unavailable], about: str | None = None
    ) -> T:
        """Calls `attempt` until it raises no `TryError`. At the deadline, raises `give_up`.

        `about` is the ID of the payment whose home the request needs, if there is just one.
        """
        deadline = time.monotonic() + self._deadline_s
        backoff = tenacity.wait_exponential(multiplier=_FIRST_PAUSE_S, max=_LONGEST_PAUSE_S)
        answered: TryError | None = None
        endpoint, asked_pause_s = "", 0.0

        def try_once() -> T:
            nonlocal answered, endpoint, asked_pause_s
            endpoint = self._router.route(about)
            timeout_s = min(self._patience_s, max(deadline - time.monotonic(), _FIRST_PAUSE_S))
            try:
                return attempt(self._sender(endpoint, timeout_s))
            except TryError as failed_try:
                if failed_try.move_on:
                    self._router.blame(endpoint)
                answered = failed_try if failed_try.code else answered
                asked_pause_s = failed_try.pause_s
                raise

        retrying = tenacity.Retrying(
            retry=tenacity.retry_if_exception_type(TryError),
            wait=lambda state: max(asked_pause_s, backoff(state)) * random.uniform(1, 1.5),
            stop=tenacity.stop_before_delay(self._deadline_s),
            reraise=True,
        )
        try:
            return retrying(try_once)
        except TryError as failed_try:
            why = f"{endpoint}: {failed_try.why}"
            # The deadline usually cuts the last try short, and that alone would explain nothing.
            if answered and answered is not failed_try:
                why += f"; before that: {answered.why}"
            raise give_up(why, answered.code if answered else None) from None

    def _fetch_leaders(self, endpoint: str) -> Json:
        return self._sender(endpoint, min(_LEADERS_WITHIN_S, self._deadline_s))("/v1/leaders", None)

    def _sender(self, endpoint: str, timeout_s: float) -> Send:
        def send(path: str, body: Json | None) -> Json:
            method = "GET" if body is None else "POST"
            try:
                return _read(self._http.request(method, endpoint + path, json=body, timeout=timeout_s))
            except httpx.RequestError as error:
                raise TryError(str(error) or type(error).__name__) from error

        return send


def _read(response: httpx.Response) -> Json:
    try:
        reply = response.json()
    except ValueError:
        reply = response.text
    match response.status_code, reply:
        case 200, dict(answer):
            return answer
        case (422, {"retry": False}) | (408 | 429 | 503, {"retry": True}):
            raise failure(reply)
        case 401 | 403, {"retry": False, "message": str(message)}:
            raise Denied(message)
        case 400 | 404 | 405 | 413, {"retry": False, "message": str(message)}:
            raise RequestError(message)
    raise unexpected(f"{response.status_code} {reply}")
