"""Choosing coins and making change."""

from collections.abc import Iterable

from .assets import show, sums
from .errors import InsufficientFunds
from .payment import MAX_INPUTS, Coin, Output, Payment


def choose_coins(coins: Iterable[Coin], amount: int, asset: str = "") -> list[Coin]:
    """The fewest coins of the asset that cover `amount`: the largest until one more will do, then the smallest that does."""
    rest = sorted((coin for coin in coins if coin.asset == asset), key=lambda coin: coin.amount)
    chosen: list[Coin] = []
    missing = amount
    while rest and len(chosen) < MAX_INPUTS:
        if rest[-1].amount >= missing:
            return [*chosen, next(coin for coin in rest if coin.amount >= missing)]
        chosen.append(rest.pop())
        missing -= chosen[-1].amount
    raise InsufficientFunds(
        f"{show(amount, asset)} is needed, and {len(chosen)} coins give only {amount - missing}"
    )


def pay(
    coins: Iterable[Coin],
    payees: Iterable[Output],
    *,
    change_to: str,
    reference: bytes = b"",
    expiry: int | None = None,
    nonce: int | None = None,
) -> Payment:
    """A transfer from some of `coins`. Its outputs are `payees`, in order, and then any change of each asset."""
    coins, outputs, inputs = list(coins), list(payees), list[Coin]()
    for asset, amount in sums(outputs).items():
        chosen = choose_coins(coins, amount, asset)
        inputs += chosen
        if change := sums(chosen)[asset] - amount:
            outputs.append(Output(change_to, change, asset))
    return Payment.transfer(inputs, outputs, reference, expiry=expiry, nonce=nonce)


def sweep_link(head: Coin, receipt: Coin, expiry: int) -> Payment:
    """The link of a sweep chain that adds `receipt` to `head`. The same arguments give the same link."""
    return Payment.transfer(
        [head, receipt],
        [Output(head.owner, head.amount + receipt.amount, head.asset)],
        expiry=expiry,
        nonce=0,
    )
