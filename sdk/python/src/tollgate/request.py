"""Payment requests: what a payee hands to a payer, and the rule by which a payment settles one."""

import re
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self
from urllib.parse import parse_qsl, urlencode

from .addresses import parse_address
from .assets import check_asset
from .coins import pay
from .keys import Ledger
from .payment import MAX_AMOUNT, MAX_REFERENCE_BYTES, Coin, Output, Payment

_SCHEME = "tollgate"
_FORM = "a payment request is tollgate:ADDRESS?amount=N&asset=CODE&reference=TEXT&ledger=ID"


@dataclass(frozen=True)
class PaymentRequest:
    """An invoice. `str` gives the text to hand to the payer.

    `ledger` is the ledger's ID. `reference` names the invoice, so never use one twice. Without an amount, the
    payer chooses it.
    """

    ledger: str
    address: str
    amount: int | None
    reference: str
    asset: str = ""

    def __post_init__(self) -> None:
        parse_address(self.address)
        check_asset(self.asset)
        if not re.fullmatch("[0-9a-f]{32}", self.ledger):
            raise ValueError("a ledger ID is 32 lowercase hexadecimal digits")
        if self.amount is not None and (type(self.amount) is not int or not 0 < self.amount <= MAX_AMOUNT):
            raise ValueError(f"an amount is a whole number from 1 to {MAX_AMOUNT}")
        # Decoders put the replacement character in place of bytes that are not UTF-8.
        if "\ufffd" in self.reference or not 0 < len(self.reference.encode()) <= MAX_REFERENCE_BYTES:
            raise ValueError(f"a request's reference is text of 1 to {MAX_REFERENCE_BYTES} bytes")

    @classmethod
    def parse(cls, text: str) -> Self:
        """Raises `ValueError` for a request that is malformed or cut short, or whose address is mistyped."""
        scheme, _, rest = text.strip().partition(":")
        address, _, query = rest.partition("?")
        pairs = parse_qsl(query, keep_blank_values=True)
        fields = dict(pairs)
        amount = fields.get("amount")
        if (
            scheme.lower() != _SCHEME
            or len(fields) != len(pairs)
            or fields.keys() - {"amount", "asset"} != {"reference", "ledger"}
            or fields.get("asset") == ""
            or (amount is not None and not re.fullmatch("[0-9]+", amount))
        ):
            raise ValueError(_FORM)
        return cls(
            fields["ledger"].lower(),
            address,
            int(amount) if amount else None,
            fields["reference"],
            fields.get("asset", ""),
        )

    def __str__(self) -> str:
        # The ledger comes last and has a fixed length, so a request that is cut short anywhere is refused.
        fields = {
            "amount": self.amount,
            "asset": self.asset,
            "reference": self.reference,
            "ledger": self.ledger,
        }
        query = urlencode({name: value for name, value in fields.items() if value}, safe="*")
        return f"{_SCHEME}:{self.address}?{query.replace('~', '%7E')}"

    def pay(
        self,
        ledger: Ledger,
        coins: Iterable[Coin],
        *,
        change_to: str,
        expiry: int | None = None,
        nonce: int | None = None,
    ) -> Payment:
        """The transfer that settles it. If it names no amount, first give it one with `dataclasses.replace`."""
        if ledger.id != self.ledger:
            raise ValueError(f"the request is for another ledger, {self.ledger}")
        if self.amount is None:
            raise ValueError("the request names no amount")
        payee = Output.to(self.address, self.amount, self.asset)
        return pay(
            coins, [payee], change_to=change_to, reference=self.reference.encode(), expiry=expiry, nonce=nonce
        )

    def is_settled_by(self, accepted: Payment) -> bool:
        """Whether the payment has this reference and pays enough. It must be known to be accepted on this ledger."""
        paid = accepted.paid_to(parse_address(self.address), self.asset)
        return accepted.reference == self.reference.encode() and paid >= (self.amount or 1)
