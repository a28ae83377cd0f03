"""Calls to `tollgate index`, which knows each owner's money. docs/balances.md describes its API."""

import math
import os
import re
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
from .coins import choose_coins
from .entries import Entry, read_coins
from .errors import InsufficientFunds, MaybePaidEarlier, Refused, RequestError, Unavailable
from .payment import MAX_INPUTS, Coin, Output, Payment
from .request import PaymentRequest
from .webhooks import Webhook

LOCAL_INDEX = "http://127.0.0.1:11400"

_PAGE = 1000
# The longest that one request asks the index to wait, and how much longer its answer may take.
_POLL_S, _ANSWER_S = 10, 4


class Index:
    """Retries and fails over as `Client` does. Each answer counts every payment that was acked before the call.

    `urls` defaults to TOLLGATE_INDEX, or else to the index of `tollgate up`. The token needs the `feed` scope for the
    addresses that it asks about. An answer is about one `asset`, by default the founding one.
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
        settings = Settings(
            os.environ.get("TOLLGATE_INDEX", LOCAL_INDEX) if urls is None else urls, token, ca
        )
        order = list(map(url_of, spread(settings.endpoints)))
        self._transport = Transport(order, settings, deadline_s, _POLL_S + _ANSWER_S, USUAL_LINKS)
        self._poll_s = min(_POLL_S, deadline_s / 2)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @cached_property
    def ledger_id(self) -> str:
        return str(self._ask("/v1/index?any_database=true")["ledger"])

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
        return self._entries(address, since or 0, before, reference, newest_first, asset)

    def _entries(
        self,
        address: str,
        since: str | int | None = None,
        before: str | int | None = None,
        reference: bytes | None = None,
        newest_first: bool = False,
        asset: str = "",
    ) -> Iterator[Entry]:
        """Without `since`, they begin where the index does."""
        query = {
            "asset": asset,
            "from": since,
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
        """The transfer that pays back `amount`, or else all that has yet to be refunded. Sign it and submit it.

        It goes to `to`, or else to the payer, which must then be one plain key and no policy such as a hold.
        Raises `ValueError` if the accepted refunds and this one would exceed the payment.
        Two refunds that are made before either is accepted spend a common coin, so one is rejected.
        After `Rejected`, call this again. After a restore, it raises `Unavailable` while a lost refund could return,
        and `ValueError` if the payment is older than a cover, which earlier releases could make.
        """
        # The wallet moves a coin from an invoice's key by a payment whose reference is that key.
        is_moved = [parse_address(payer).encode() for payer in paid.counterparties] == [paid.reference]
        if paid.change or not paid.received or is_moved:
            raise ValueError("that payment is not from others to this address")
        # The coins are read first, so a refund that is accepted after the count below has spent one of the anchors.
        coins = self.coins(paid.address)
        anchors = self._anchors(paid, coins)
        # A whole ID would not fit.
        reference, left = f"refund:{paid.id[:56]}", paid.received
        for page in self._pages(paid.address, "payments", {"reference": reference, "wait_for": "now"}):
            if int(page["start_us"]) > paid.timestamp_us:
                raise RequestError("the index began after that payment, so it may lack its refunds")
            if int(page["complete_until_us"]) < (until_us := int(page.get("lost_until_us", 0))):
                why = (
                    f"a restore may have lost a refund, which could be sent again until timestamp {until_us}"
                )
                raise Unavailable(why, "just_restored")
            if paid.timestamp_us <= int(page.get("covered_until_us", until_us)):
                raise ValueError("a restore has covered a coin that may be a refund of that payment")
            left -= sum(int(earlier["sent"]) for earlier in page["payments"])
        if not self._has(paid):
            raise ValueError("the ledger does not have that payment; a restore may have lost it")
        amount = left if amount is None else amount
        if not 0 < amount <= left:
            raise ValueError(f"{max(left, 0)} of that payment is left to refund")
        if to is None and (to := self._get(paid.address, "payer", {"payment": paid.id})["payer"]) is None:
            raise ValueError(
                "the payment has no single payer, or came from a policy, so say `to` whom the refund goes"
            )
        payee = Output.to(to, amount)
        inputs = list(anchors)
        if (missing := amount - sum(coin.amount for coin in anchors)) > 0:
            inputs += choose_coins(set(coins) - anchors, missing)
        kept = sum(coin.amount for coin in inputs) - amount
        change = [Output.to(paid.address, kept)] if kept else []
        return Payment.transfer(inputs, [payee, *change], reference.encode(), expiry=expiry)

    def _anchors(self, paid: Entry, coins: list[Coin]) -> set[Coin]:
        """Every refund spends the payment's first coin, or once that is spent the owner's oldest, as the wallet's do.

        An index that began from an export cannot tell which of that export's coins is the oldest, so it gives them all.
        """
        oldest = set(coins)
        if paid.coins[0] in oldest:
            return {paid.coins[0]}
        for entry in self._entries(paid.address, newest_first=True):
            for coin in reversed(entry.coins):
                if len(oldest) <= 1:
                    return oldest
                oldest.discard(coin)
        if len(oldest) >= MAX_INPUTS:
            raise RequestError("too many of the coins are older than the index; gather them, and then refund")
        return oldest

    def _next_step(self, order: Order, after: str | None, deadline: float) -> tuple[Json, str | None]:
        """Waits until the order is paid, or has bodies to sign. `after` carries what the index has said to this call."""

        def ask(send: Send) -> Json:
            item = order.item | ({"after": after} if after else {})
            match reply := send("/v1/transfers", {"transfers": [item]}):
                case {"results": [{"state": "paid" | "sign" | "wait" | "refused"} as result]}:
                    return dict(result)
            raise unexpected(reply)

        while True:
            result = self._transport.persist(ask, Unavailable, deadline - time.monotonic())
            after = result.get("after", after)
            if result["state"] == "refused":
                raise Refused(result["error"]["code"], result["error"]["message"], result["payees_paid"])
            if result["state"] != "wait":
                return result, after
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

    def _has(self, paid: Entry) -> bool:
        """It looks at the entry's time first. A payment that was lost and accepted again has another."""
        address, time_us, reference = paid.address, paid.timestamp_us, paid.reference or None
        later = self._entries(address, since=time_us, reference=reference)
        earlier = self._entries(address, before=time_us, reference=reference, newest_first=True)
        return any(
            (it.id, it.received) == (paid.id, paid.received) for part in (later, earlier) for it in part
        )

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

    def _ask(self, path: str) -> Json:
        return self._transport.persist(lambda send: send(path, None), Unavailable)


def _path(address: str, route: str) -> str:
    return f"/v1/owners/{parse_address(address)}/{route}"
