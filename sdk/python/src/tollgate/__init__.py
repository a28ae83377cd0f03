"""Build, sign, submit and look up Tollgate payments. docs/guide.md shows how."""

from .addresses import format_address, parse_address
from .assets import Asset
from .async_client import AsyncClient
from .client import Absent, Client, Record, Status
from .coins import choose_coins, pay, sweep_link
from .entries import Entry
from .errors import (
    BadHead,
    BadWebhook,
    Denied,
    Expired,
    InDoubt,
    InsufficientFunds,
    InvalidPayment,
    MaybeLost,
    MaybePaidEarlier,
    Refused,
    Rejected,
    RequestError,
    RolledBack,
    SweepExpired,
    TollgateError,
    Unavailable,
)
from .index import Index
from .keys import Ledger, SecretKey, Signer
from .payment import Coin, CoinId, Kind, Output, Payment, Placement, SignedPayment
from .policy import Policy, p256_signer
from .request import PaymentRequest
from .transfers import Account, Transfers
from .webhooks import Event, Webhook, verify_webhook

__all__ = [
    "Absent",
    "Account",
    "Asset",
    "AsyncClient",
    "BadHead",
    "BadWebhook",
    "Client",
    "Coin",
    "CoinId",
    "Denied",
    "Entry",
    "Event",
    "Expired",
    "InDoubt",
    "Index",
    "InsufficientFunds",
    "InvalidPayment",
    "Kind",
    "Ledger",
    "MaybeLost",
    "MaybePaidEarlier",
    "Output",
    "Payment",
    "PaymentRequest",
    "Placement",
    "Policy",
    "Record",
    "Refused",
    "Rejected",
    "RequestError",
    "RolledBack",
    "SecretKey",
    "SignedPayment",
    "Signer",
    "Status",
    "SweepExpired",
    "TollgateError",
    "Transfers",
    "Unavailable",
    "Webhook",
    "choose_coins",
    "format_address",
    "p256_signer",
    "parse_address",
    "pay",
    "sweep_link",
    "verify_webhook",
]
