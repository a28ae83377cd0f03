"""The vectors that every client shares."""

import json
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from tollgate import (
    Asset,
    Coin,
    CoinId,
    InsufficientFunds,
    InvalidPayment,
    Kind,
    Ledger,
    Output,
    Payment,
    PaymentRequest,
    Placement,
    SecretKey,
    SignedPayment,
    format_address,
    parse_address,
    pay,
)

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_text())
FOUNDER = VECTORS["ledger"]["issuer"]
LEDGER = Ledger(
    **VECTORS["ledger"],
    assets=tuple(Asset(code, 2, FOUNDER, FOUNDER, FOUNDER, may_seize=True) for code in ("", "EUR", "USD")),
)
KEYS = [SecretKey(bytes.fromhex(key["seed"])) for key in VECTORS["keys"]]


def test_public_keys() -> None:
    assert [key.public for key in KEYS] == [key["public"] for key in VECTORS["keys"]]


def test_addresses() -> None:
    for key, vector in zip(KEYS, VECTORS["keys"], strict=True):
        assert key.address == vector["address"]
        assert parse_address(key.address) == parse_address(key.address.upper()) == key.public


@pytest.mark.parametrize("vector", VECTORS["invalid_addresses"], ids=lambda vector: vector["name"])
def test_invalid_addresses(vector: dict[str, str]) -> None:
    with pytest.raises(ValueError):
        Output.to(vector["address"], 1)


@pytest.mark.parametrize("weak", VECTORS["weak_keys"])
def test_weak_keys(weak: str) -> None:
    address = format_address(weak)
    with pytest.raises(ValueError, match="anybody can sign"):
        parse_address(address)
    with pytest.raises(InvalidPayment, match="weak_owner"):
        Payment.mint([Output(weak, 1)])


def test_invoice_keys() -> None:
    for vector in VECTORS["invoice_keys"]:
        assert (
            SecretKey(bytes.fromhex(vector["seed"])).for_invoice(vector["invoice"]).public == vector["public"]
        )


@pytest.mark.parametrize(
    "vector", VECTORS["valid"] + VECTORS["valid_v2"] + VECTORS["seizures"], ids=lambda vector: vector["name"]
)
def test_valid(vector: dict[str, Any]) -> None:
    fields = vector["fields"]
    payment = Payment(
        Kind[fields["kind"].upper()],
        Placement[fields["placement"].upper()],
        tuple(
            Coin(CoinId.parse(i["coin"]), i["owner"], int(i["amount"]), i.get("asset", ""))
            for i in fields["inputs"]
        ),
        tuple(Output(o["owner"], int(o["amount"]), o.get("asset", "")) for o in fields["outputs"]),
        int(fields["nonce"]),
        bytes.fromhex(fields["reference"]),
        expiry=fields["expiry"],
        key=bytes.fromhex(fields.get("key", "")) or None,
    )
    assert payment.body.hex() == vector["body"]
    assert payment.digest.hex() == vector["digest"]
    assert payment.id == vector["id"]
    assert payment.signers(LEDGER) == vector["signers"]
    assert LEDGER.signed_message(payment.digest).hex() == vector["signed_message"]

    signed = payment.sign(LEDGER, *KEYS)
    assert signed.encode().hex() == vector["encoded"]
    assert SignedPayment.decode(signed.encode()) == signed


@pytest.mark.parametrize(
    "vector",
    VECTORS["invalid"] + VECTORS["invalid_v2"] + VECTORS["invalid_seizures"],
    ids=lambda vector: vector["name"],
)
def test_invalid(vector: dict[str, Any]) -> None:
    data = bytes.fromhex(vector["encoded"])
    if vector["code"] == "bad_signature":
        # Verifying is for nodes. Signing is deterministic, so a forgery differs from the real thing.
        forged = SignedPayment.decode(data)
        assert forged != forged.payment.sign(LEDGER, *KEYS)
        return
    with pytest.raises(InvalidPayment) as caught:
        SignedPayment.decode(data)
    assert (caught.value.code, caught.value.input) == (vector["code"], vector["input"])


@pytest.mark.parametrize("vector", VECTORS["requests"] + VECTORS["requests_v2"])
def test_requests(vector: dict[str, Any]) -> None:
    amount = vector["amount"] and int(vector["amount"])
    request = PaymentRequest(
        vector["ledger"], vector["address"], amount, vector["reference"], vector.get("asset", "")
    )
    assert (str(request), PaymentRequest.parse(vector["request"])) == (vector["request"], request)
    for length in range(len(vector["request"])):
        with pytest.raises(ValueError):
            PaymentRequest.parse(vector["request"][:length])


@pytest.mark.parametrize(
    "vector", VECTORS["invalid_requests"] + VECTORS["invalid_requests_v2"], ids=lambda vector: vector["name"]
)
def test_invalid_requests(vector: dict[str, Any]) -> None:
    with pytest.raises(ValueError):
        PaymentRequest.parse(vector["request"])


def test_a_request_is_settled_only_by_enough_of_anothers_money_under_its_reference() -> None:
    alice, bob = SecretKey.generate(), SecretKey.generate()
    coins = [Coin(CoinId("ab" * 32, 0), alice.public, 100)]
    request = PaymentRequest(LEDGER.id, bob.address, 70, "order-42")
    payment = request.pay(LEDGER, coins, change_to=alice.public)
    assert request.is_settled_by(payment) and replace(request, amount=None).is_settled_by(payment)
    assert not replace(request, amount=71).is_settled_by(payment)
    assert not replace(request, reference="order-4").is_settled_by(payment)
    assert not replace(request, address=alice.address, amount=30).is_settled_by(payment)
    with pytest.raises(ValueError, match="another ledger"):
        request.pay(replace(LEDGER, id="00" * 16), coins, change_to=alice.public)


def test_assets_are_never_added() -> None:
    alice, bob = SecretKey.generate(), SecretKey.generate()
    coins = [
        Coin(CoinId("ab" * 32, n), alice.public, 100, asset) for n, asset in enumerate(["", "EUR", "USD"])
    ]
    request = PaymentRequest(LEDGER.id, bob.address, 70, "order-42", "EUR")
    payment = request.pay(LEDGER, coins, change_to=alice.public)
    assert payment.inputs == (coins[1],) and payment.outputs[1] == Output(alice.public, 30, "EUR")
    assert [replace(request, asset=it).is_settled_by(payment) for it in ("", "EUR", "USD")] == [
        False,
        True,
        False,
    ]
    with pytest.raises(InsufficientFunds, match="101 EUR is needed"):
        replace(request, amount=101).pay(LEDGER, coins, change_to=alice.public)
    both = pay(coins, [Output(bob.public, 1, "USD"), Output(bob.public, 2)], change_to=alice.public)
    assert both.outputs[2:] == (Output(alice.public, 99, "USD"), Output(alice.public, 98))


def test_each_asset_has_its_issuer_and_its_redeemer() -> None:
    _, one, two = (key.public for key in KEYS[:3])
    ledger = replace(LEDGER, assets=(Asset("", 0, FOUNDER, one), Asset("EUR", 2, one, two)))
    for asset, expected in {"": [FOUNDER, one], "EUR": [one, two]}.items():
        mint = Payment.mint([Output(two, 1, asset)])
        assert [it.signers(ledger)[-1] for it in (mint, Payment.redeem(mint.coins))] == expected
    with pytest.raises(ValueError, match="no asset USD"):
        Payment.mint([Output(two, 1, "USD")]).sign(ledger, *KEYS)


def test_transfers_leave_their_slot_now_and_then_unless_they_are_given_a_nonce() -> None:
    outputs = [Output(SecretKey.generate().public, 2)]
    coins = Payment.mint(outputs).coins
    drawn = [Payment.transfer(coins, outputs).placement for _ in range(3200)]
    given = {Payment.transfer(coins, outputs, expiry=1, nonce=it).placement for it in range(3200)}
    assert 100 < drawn.count(Placement.SCATTER) < 320
    assert given == {Placement.FOLLOW}
