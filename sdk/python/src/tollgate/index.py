"""Calls to `tollgate index`, which knows each owner's money. docs/balances.md describes its API."""

import math
import os
import re
import secrets
import time
from collections.abc import Iterator, Sequence
from typing import Self
from urllib.parse import urlencode

from ._balancer import USUAL_LINKS, spread
from ._cached import cached_property
from ._orders import Order
from ._settings import Settings, url_of
from ._transport import Json, Send, Transport, unexpected
from .addresses import parse_address
from .assets import show
from .entries import Entry, read_coins
from .errors import InsufficientFunds, MaybePaidEarlier, Refused, RequestError, Unavailable
from .payment import Coin, Payment
from .request import PaymentRequest
from .webhooks import Webhook

LOCAL_INDEX = "http://127.0.0.1:11400"

_PAGE = 1000
# The longest that one request asks the index to wait, and how much longer its answer may take.
_POLL_S, _ANSWER_S = 10, 4


class Index:
    """Retries and fails over as `Client` does. Each answer counts every payment that was acked before the call.

    `urls` defaults to TOLLGATE_INDEX, or else to the index of `tollgate up`, unless TOLLGATE_ENDPOINTS names a cluster.
    The token needs the `feed` scope for the addresses that it asks about.
    An answer is about one `asset`, by default the founding one.
    A time is a date in UTC, an RFC 3339 time or Unix microseconds.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        deadline_s: float = 30,
    ) -> None:
        if urls is None and os.environ.get("TOLLGATE_ENDPOINTS") and not os.environ.get("TOLLGATE_INDEX"):
            raise ValueError("TOLLGATE_ENDPOINTS names a cluster, so name its index too, as TOLLGATE_INDEX")
        settings = Settings(
            os.environ.get("TOLLGATE_INDEX", LOCAL_INDEX) if urls is None else urls, token, ca
        )
        order = list(map(url_of, spread(settings.endpoints)))
        self._transport = Transport(order, settings, deadline_s, _POLL_S + _ANSWER_S, USUAL_LINKS)
        self._deadline_s, self._poll_s = deadline_s, min(_POLL_S, deadline_s / 2)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @cached_property
    def ledger_id(self) -> str:
        return self._ask_for_ledger_id(math.inf)

    def _ask_for_ledger_id(self, at_most_s: float) -> str:
        return str(self._ask("/v1/index?any_database=true", at_most_s)["ledger"])

    def balance(self, address: str, *, at: str | int | None = None, asset: str = "") -> int:
        """Now, or after the payments up to and including `at`."""
        return int(self._get(address, "balance", {"at": at, "asset": asset, "wait_for": "now"})["balance"])

    def balances(self, address: str) -> dict[str, int]:
        """The balance in each asset that the owner has ever held."""
        found = self._get(address, "balances", {"wait_for": "now"})["balances"]
        return {it.get("asset", ""): int(it["balance"]) for it in found}

    def coins(self, address: str, *, amount: int | None = None, asset: str = "") -> list[Coin]:
        """All the unspent coins, largest first, or few that cover `amount`. Asking reserves nothing."""
        if amount is None:
            pages = self._pages(address, "coins", {"asset": asset, "wait_for": "now"})
            return [coin for page in pages for coin in read_coins(address, page["coins"], asset)]
        few = self._get(address, "coins", {"amount": amount, "asset": asset, "wait_for": "now"})
        if not few["is_enough"]:
            raise InsufficientFunds(
                f"{show(amount, asset)} is needed, and the largest coins give only {few['total']}"
            )
        return read_coins(address, few["coins"], asset)

    def history(
        self,
        address: str,
        *,
        since: str | int | None = None,
        before: str | int | None = None,
        reference: bytes | None = None,
        newest_first: bool = False,
        asset: str = "",
    ) -> Iterator[Entry]:
        """The owner's payments. It fetches them as they are needed.

        An index that began from an export raises `RequestError`, unless `since` is later than that.
        """
        query = {
            "asset": asset,
            "from": since or 0,
            "to": before,
            "reference_hex": None if reference is None else reference.hex(),
            "order": "newest" if newest_first else "oldest",
            "wait_for": "now",
        }
        for page in self._pages(address, "payments", query):
            yield from (Entry.from_json(address, fields) for fields in page["payments"])

    def wait_for_invoice(self, request: PaymentRequest, timeout_s: float = 300) -> Entry | None:
        """The first payment that settles the request, or None if none was acked in time.

        It gives the same payment every time, so record that you have delivered. An index that began from an export
        lacks the earlier payments, so there this raises `MaybePaidEarlier` instead of giving None.
        """
        if request.ledger != self.ledger_id:
            raise ValueError(f"the request is for another ledger, {request.ledger}")
        deadline = time.monotonic() + timeout_s
        query: Json = {"reference": request.reference, "asset": request.asset, "order": "oldest"}
        poll: Json = {"wait_for_match": "true"}
        while True:
            poll["timeout_s"] = math.ceil(min(self._poll_s, deadline - time.monotonic()))
            is_last = poll["timeout_s"] <= 0
            # The index may be behind, so "no" needs an answer that counts every ack.
            wait = {"wait_for": "now"} if is_last else poll
            for page in self._pages(request.address, "payments", query | wait):
                for fields in page["payments"]:
                    if (entry := Entry.from_json(request.address, fields)).settles(request):
                        return entry
            if is_last:
                if start_us := int(page["start_us"]):
                    raise MaybePaidEarlier(start_us)
                return None
            # A payment that falls short would match again at once.
            if page["payments"]:
                poll["from"] = int(page["complete_until_us"]) + 1

    def refund(
        self, paid: Entry, amount: int | None = None, *, to: str | None = None, expiry: int | None = None
    ) -> Payment:
        """The transfer that pays back `amount`, or else all that has yet to be refunded. `Transfers.refund` is simpler.

        Sign it and submit it within 15 s. Until it has expired, its amount counts as refunded, and other refunds may wait
        for it. After `Rejected`, call this again. It expires by `expiry`, if that is sooner.

        It goes to `to`, or else to the payer, which must then be one plain key and no policy such as a hold.
        Raises `ValueError` if the index refuses, as when the accepted refunds and this one would exceed the payment.
        After a restore, it raises `Unavailable` while a lost refund could return.
        """
        order = Order.of_refund(paid.address, paid.id, amount, to, secrets.token_hex(16), paid.asset)
        try:
            offer = self._next_step(order, time.monotonic() + self._deadline_s)["bodies"][0]
        except Refused as refusal:
            error = InsufficientFunds if refusal.code == "insufficient_funds" else ValueError
            raise error(refusal.message) from refusal
        if not offer["count"]:
            raise InsufficientFunds("that takes too many coins, which `Transfers.refund` would merge")
        # Without its key it suits a cluster of any format. It has the body's inputs, so the index counts it as that body.
        # A new nonce keeps apart two refunds whose bodies differ only in their keys.
        body = order.check(offer)
        expiry = min(body.expiry, expiry or body.expiry)
        return Payment.transfer(body.inputs, body.outputs, body.reference, expiry=expiry)

    def _ask_about(self, order: Order, after: str | None, deadline: float) -> Json:
        """`after` carries what the index has said to this call."""

        def ask(send: Send) -> Json:
            item = order.item | ({"after": after} if after else {})
            match reply := send("/v1/transfers", {"transfers": [item]}):
                case {"results": [{"state": "paid", "payments": []} | {"state": "sign", "bodies": []}]}:
                    pass
                case {"results": [{"state": "paid" | "sign" | "wait" | "refused"} as result]}:
                    return dict(result)
            raise unexpected(reply)

        return self._transport.persist(ask, Unavailable, deadline - time.monotonic())

    def _next_step(self, order: Order, deadline: float) -> Json:
        """Waits until the order is paid, or has bodies to sign."""
        after = None
        while True:
            result = self._ask_about(order, after, deadline)
            after = result.get("after", after)
            if result["state"] == "refused":
                raise Refused(result["error"]["code"], result["error"]["message"], result["payees_paid"])
            if result["state"] != "wait":
                return result
            time.sleep(result["retry_after_ms"] / 1000)
            if time.monotonic() >= deadline:
                raise Unavailable(result["reason"])

    def set_webhook(self, address: str, url: str, *, secret: str | None = None) -> str:
        """Has the owner's later payments sent to `url`. Returns the secret, which is new unless you give it."""
        return str(self._change_webhooks(address, "POST", "", {"url": url, "secret": secret})["secret"])

    def webhooks(self, address: str) -> list[Webhook]:
        found = self._ask(_path(address, "webhooks"))["webhooks"]
        return [Webhook(it["id"], it["url"], it["trouble"]) for it in found]

    def delete_webhook(self, address: str, webhook_id: str) -> None:
        """Removes one of `webhooks`, with all that it has yet to be sent. It succeeds if that is gone already."""
        if not re.fullmatch("[0-9a-f]{32}", webhook_id):
            raise ValueError("a webhook's ID has 32 hexadecimal digits")
        self._change_webhooks(address, "DELETE", f"/{webhook_id}", None)

    def _change_webhooks(self, address: str, method: str, rest: str, body: Json | None) -> Json:
        """The request names the revision that it follows, so a copy of it that comes late undoes nothing."""
        path = _path(address, "webhooks")

        def attempt(send: Send) -> Json:
            revision = send(path, None).get("revision", 0)
            return send(f"{path}{rest}?revision={revision}", body, method)

        return self._transport.persist(attempt, Unavailable)

    def _pages(self, address: str, route: str, query: Json) -> Iterator[Json]:
        query = query | {"limit": _PAGE}
        while True:
            yield (page := self._get(address, route, query))
            if not page["next_cursor"]:
                return
            query |= {"cursor": page["next_cursor"], "wait_for": None, "wait_for_match": None}

    def _get(self, address: str, route: str, query: Json) -> Json:
        given = {name: value for name, value in query.items() if value is not None}
        asset = given.pop("asset", "")
        reply = self._ask(
            f"{_path(address, route)}?{urlencode(given | {'asset': asset} if asset else given)}"
        )
        if reply.get("asset", "") != asset:
            raise RequestError("the index knows no assets, so upgrade it")
        return reply

    def _ask(self, path: str, at_most_s: float = math.inf) -> Json:
        return self._transport.persist(lambda send: send(path, None), Unavailable, at_most_s)


def _path(address: str, route: str) -> str:
    return f"/v1/owners/{parse_address(address)}/{route}"
