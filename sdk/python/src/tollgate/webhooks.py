"""Checking what a webhook delivers."""

from dataclasses import dataclass
from typing import Any, Protocol

from standardwebhooks.webhooks import Webhook, WebhookVerificationError

from .entries import Entry
from .errors import BadWebhook


class Headers(Protocol):
    """A dict, or the headers of any web framework."""

    def items(self) -> Any: ...


@dataclass(frozen=True)
class Event:
    """Each comes at least once, in no order."""

    type: str
    """`payment.received`, `payment.sent` or `ledger.restored`."""
    address: str
    payment: Entry | None
    cut_us: int | None
    """After a restore, payments later than this may be lost."""


def verify_webhook(secret: str, headers: Headers, body: bytes) -> Event:
    """Pass the body exactly as it came. Raises `BadWebhook` if it is forged, or was signed over five minutes ago."""
    try:
        event = Webhook(secret).verify(body, dict(headers.items()))
    except WebhookVerificationError as error:
        raise BadWebhook(str(error)) from error
    data = event["data"]
    payment = Entry.from_json(data["owner"], data["payment"]) if "payment" in data else None
    return Event(event["type"], data["owner"], payment, int(data["cut_us"]) if "cut_us" in data else None)
