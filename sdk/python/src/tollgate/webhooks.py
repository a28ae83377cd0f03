"""Webhooks, and checking what they deliver."""

from dataclasses import dataclass
from typing import Any, Protocol

from standardwebhooks import webhooks as standard

from .entries import Entry
from .errors import BadWebhook


class Headers(Protocol):
    """A dict, or the headers of any web framework."""

    def items(self) -> Any: ...


@dataclass(frozen=True)
class Webhook:
    """A URL that is told of an owner's payments."""

    id: str
    url: str
    trouble: str | None
    """Why the latest deliveries have failed, if they have."""


@dataclass(frozen=True)
class Event:
    """Each comes at least once, in no order."""

    type: str
    """`payment.received`, `payment.sent` or `ledger.restored`. Other assets than the founding one have `asset.received` and `asset.sent`."""
    address: str
    payment: Entry | None
    cut_us: int | None
    """After a restore, payments later than this may be lost."""


def verify_webhook(secret: str, headers: Headers, body: bytes) -> Event:
    """Pass the body exactly as it came. Raises `BadWebhook` if it is forged, or was signed over five minutes ago."""
    try:
        event = standard.Webhook(secret).verify(body, dict(headers.items()))
    except standard.WebhookVerificationError as error:
        raise BadWebhook(str(error)) from error
    data = event["data"]
    entry = data.get("payment") or data.get("asset_payment")
    payment = Entry.from_json(data["owner"], entry) if entry else None
    return Event(event["type"], data["owner"], payment, int(data["cut_us"]) if "cut_us" in data else None)
