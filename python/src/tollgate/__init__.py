"""Build, sign, submit and look up Tollgate payments. docs/guide.md shows how."""

from .client import Absent, Client
from .coins import choose_coins, pay, sweep_link
from .errors import (
    Denied,
    InDoubt,
    InsufficientFunds,
    InvalidPayment,
    Rejected,
    RequestError,
    TollgateError,
    Unavailable,
)
from .keys import Ledger, SecretKey
from .payment import Coin, CoinId, Kind, Output, Payment, Placement, SignedPayment

__all__ = [
    "Absent",
    "Client",
    "Coin",
    "CoinId",
    "Denied",
    "InDoubt",
    "InsufficientFunds",
    "InvalidPayment",
    "Kind",
    "Ledger",
    "Output",
    "Payment",
    "Placement",
    "Rejected",
    "RequestError",
    "SecretKey",
    "SignedPayment",
    "TollgateError",
    "Unavailable",
    "choose_coins",
    "pay",
    "sweep_link",
]
