"""Assets. One is named by its code, such as `EUR`. The ledger's founding asset has the empty code."""

import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol


@dataclass(frozen=True)
class Asset:
    """An asset that the ledger has registered."""

    code: str
    decimals: int
    """Only for display. Amounts are whole minor units."""
    issuer: str
    redeemer: str
    authority: str | None = None
    """Who freezes and thaws its owners, if anybody can."""
    may_seize: bool = False
    """Whether that authority may spend a frozen owner's coins."""


class _Money(Protocol):
    @property
    def amount(self) -> int: ...

    @property
    def asset(self) -> str: ...


def sums(items: Iterable[_Money]) -> Counter[str]:
    """What these coins or outputs add up to, in each asset."""
    totals: Counter[str] = Counter()
    for item in items:
        totals[item.asset] += item.amount
    return totals


def show(amount: int, asset: str) -> str:
    return f"{amount} {asset}".rstrip()


def is_asset(code: str) -> bool:
    return code == "" or bool(re.fullmatch("[A-Z][A-Z0-9]{0,7}", code))


def check_asset(code: str) -> None:
    if not is_asset(code):
        raise ValueError("an asset's code is 1 to 8 capital letters and digits, and begins with a letter")
