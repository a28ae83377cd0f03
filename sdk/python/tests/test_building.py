"""Keys, coin selection and change."""

from functools import partial
from pathlib import Path

import pytest

from tollgate import Coin, CoinId, InsufficientFunds, Output, Payment, SecretKey, choose_coins, pay
from tollgate.coins import sweep_link

ME, YOU = "11" * 32, "22" * 32


def coins(*amounts: int) -> list[Coin]:
    return [Coin(CoinId("ab" * 32, index), ME, amount) for index, amount in enumerate(amounts)]


@pytest.mark.parametrize(("amount", "chosen"), [(10, [10]), (11, [20]), (53, [50, 5]), (85, [50, 20, 10, 5])])
def test_the_fewest_coins_are_chosen(amount: int, chosen: list[int]) -> None:
    assert [coin.amount for coin in choose_coins(coins(5, 50, 20, 10), amount)] == chosen


@pytest.mark.parametrize(("held", "amount"), [(0, 1), (2, 3), (2049, 2049)])
def test_too_little_money_or_too_many_coins(held: int, amount: int) -> None:
    with pytest.raises(InsufficientFunds):
        choose_coins(coins(*[1] * held), amount)


def test_change_comes_last_and_only_if_there_is_any() -> None:
    assert pay(coins(10), [Output(YOU, 7)], change_to=ME).outputs == (Output(YOU, 7), Output(ME, 3))
    assert pay(coins(10), [Output(YOU, 10)], change_to=ME).outputs == (Output(YOU, 10),)


@pytest.mark.parametrize(("owner", "amount"), [(YOU, 1.5), (YOU, -1), (YOU, True), (YOU[2:], 1)])
def test_nonsense_makes_no_output(owner: str, amount: int) -> None:
    with pytest.raises(ValueError):
        Output(owner, amount)


def test_a_mint_with_a_fixed_nonce_needs_a_fixed_expiry() -> None:
    with pytest.raises(ValueError, match="same expiry"):
        Payment.mint([Output(YOU, 1)], nonce=7)
    first, again, later = (Payment.mint([Output(YOU, 1)], nonce=7, expiry=it) for it in (100, 100, 101))
    assert first.id == again.id != later.id


def test_a_key_file_is_private_and_never_replaced(tmp_path: Path) -> None:
    key, path = SecretKey.generate(), tmp_path / "key"
    key.save(path)
    with pytest.raises(FileExistsError):
        SecretKey.generate().save(path)
    assert SecretKey.load(path).public == key.public
    assert path.stat().st_mode & 0o777 == 0o600
    assert path.read_text().strip() not in repr(key)


def test_two_payments_that_are_alike_are_two_unless_they_are_given_one_nonce() -> None:
    for build in (
        partial(Payment.transfer, coins(10), [Output(YOU, 10)]),
        partial(Payment.redeem, coins(10)),
        partial(pay, coins(10), [Output(YOU, 7)], change_to=ME),
    ):
        assert build(expiry=100).id != build(expiry=100).id
        assert build(expiry=100, nonce=0).id == build(expiry=100, nonce=0).id
        with pytest.raises(ValueError, match="same expiry"):
            build(nonce=0)


def test_a_sweep_that_an_earlier_release_began_makes_the_same_links() -> None:
    head, receipt = coins(1, 2)
    assert sweep_link(head, receipt, 100).nonce == 0
