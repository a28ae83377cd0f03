"""What a caller asks of the index's `POST /v1/transfers`, and the check of the bodies that come back.

The index holds no key, so a body is safe to sign only once it is known to pay what was asked, and nobody else.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass

from ._transport import Json
from .addresses import parse_address
from .assets import check_asset
from .errors import RequestError
from .payment import Kind, Payment, check_hex

_DOMAIN = b"tollgate/transfer/v1"
_WRONG = "the index gave a payment that is not the one asked for, so it was not signed"

Payee = tuple[str | None, int | None]
"""An owner and an amount. A refund may leave either to the index."""


@dataclass(frozen=True)
class Order:
    item: Json
    payees: Sequence[Payee]
    reference: bytes

    @classmethod
    def of_payout(
        cls, payer: str, payees: Sequence[tuple[str, int]], key: str, asset: str, reference: bytes
    ) -> "Order":
        to = [{"address": address, "amount": _digits(amount)} for address, amount in payees]
        item = _item(payer, key, asset) | {"to": to, "reference_hex": reference.hex()}
        return cls(item, [(parse_address(address), amount) for address, amount in payees], reference)

    @classmethod
    def of_refund(
        cls, payer: str, sale: str, amount: int | None, to: str | None, key: str, asset: str
    ) -> "Order":
        check_hex(sale, "a payment ID")
        refund = {"payment": sale, "amount": None if amount is None else _digits(amount), "address": to}
        item = _item(payer, key, asset) | {
            "refund": {name: it for name, it in refund.items() if it is not None}
        }
        # A whole ID would not fit in a reference.
        return cls(
            item, [(None if to is None else parse_address(to), amount)], f"refund:{sale[:56]}".encode()
        )

    def check_all(self, offers: Sequence[Json]) -> list[Payment]:
        """The `bodies` of one answer, no two of which may pay the same payee."""
        payments = [self.check(offer) for offer in offers]
        paid = [at for offer in offers for at in range(offer["first"], offer["first"] + offer["count"])]
        if len(paid) != len(set(paid)):
            raise RequestError(_WRONG)
        return payments

    def check(self, offer: Json) -> Payment:
        """One of the index's `bodies`. It pays some of the payees, or none if it only merges the payer's coins."""
        try:
            payment, first, count = (
                Payment.decode(bytes.fromhex(offer["body"])),
                offer["first"],
                offer["count"],
            )
        except ValueError as error:
            raise RequestError(_WRONG) from error
        payer, wanted = parse_address(self.item["from"]), self.payees[first : first + count]
        key = hashlib.sha256(_DOMAIN + first.to_bytes(4) + self.item["key"].encode()).digest()[:16]
        paid, change = payment.outputs[:count], payment.outputs[count:]
        if (
            payment.kind != Kind.TRANSFER
            or not len(wanted) == len(paid) == count
            or {it.owner for side in (payment.inputs, change) for it in side} != {payer}
            or {it.asset for it in payment.inputs} != {self.item.get("asset", "")}
            or any(
                owner not in (None, output.owner) or amount not in (None, output.amount)
                for (owner, amount), output in zip(wanted, paid, strict=True)
            )
            or (not count and len(change) >= len(payment.inputs))
            or (count and (payment.key, payment.reference) != (key, self.reference))
        ):
            raise RequestError(_WRONG)
        return payment


def _item(payer: str, key: str, asset: str) -> Json:
    check_asset(asset)
    if not 0 < len(key.encode()) <= 255:
        raise ValueError("a transfer's key is text of 1 to 255 bytes")
    return {"from": payer, "key": key} | ({"asset": asset} if asset else {})


def _digits(amount: int) -> str:
    if type(amount) is not int or amount <= 0:
        raise ValueError("an amount is a positive int, in minor units")
    return str(amount)
