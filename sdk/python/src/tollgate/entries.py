"""What one payment means to one owner, as the index and its webhooks give it."""

from dataclasses import dataclass
from typing import Self

from ._transport import Json
from .addresses import parse_address
from .payment import Coin, CoinId, Kind
from .request import PaymentRequest


@dataclass(frozen=True)
class Entry:
    """An accepted payment, seen by the owner of `address`. At most one of `received` and `sent` is above zero."""

    address: str
    id: str
    kind: Kind
    timestamp_us: int
    received: int
    sent: int
    change: int
    """The owner's own money that came back."""
    reference: bytes
    counterparties: tuple[str, ...]
    """The addresses of the first four payers if the owner received money, and otherwise of the first four payees."""
    coins: tuple[Coin, ...]
    """The owner's coins that the payment made. They may have been spent since."""
    balance: int | None
    """The owner's balance after it. A webhook has none."""
    asset: str = ""
    """Of all its amounts. An exchange is one entry in each asset."""
    is_exchange: bool = False
    """Whether the owner also paid in another asset."""

    @classmethod
    def from_json(cls, address: str, fields: Json) -> Self:
        return cls(
            address,
            fields["id"],
            Kind[fields["kind"].upper()],
            int(fields["timestamp_us"]),
            int(fields["received"]),
            int(fields["sent"]),
            int(fields["change"]),
            bytes.fromhex(fields["reference_hex"]),
            tuple(fields["counterparties"]),
            tuple(read_coins(address, fields["coins"], fields.get("asset", ""))),
            int(fields["balance"]) if "balance" in fields else None,
            fields.get("asset", ""),
            fields.get("is_exchange", False),
        )

    def settles(self, request: PaymentRequest) -> bool:
        """Whether it is others' money for the request's address, has its reference and asset, and is enough."""
        return (
            parse_address(self.address) == parse_address(request.address)
            and self.reference == request.reference.encode()
            and self.asset == request.asset
            and not (self.change or self.is_exchange)
            and self.received >= (request.amount or 1)
        )


def read_coins(address: str, coins: list[Json], asset: str) -> list[Coin]:
    owner = parse_address(address)
    return [Coin(CoinId.parse(coin["coin"]), owner, int(coin["amount"]), asset) for coin in coins]
