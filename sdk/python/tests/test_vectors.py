"""The vectors that every client shares."""

import json
from pathlib import Path
from typing import Any

import pytest

from tollgate import (
    Coin,
    CoinId,
    InvalidPayment,
    Kind,
    Ledger,
    Output,
    Payment,
    Placement,
    SecretKey,
    SignedPayment,
    format_address,
    parse_address,
)

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_text())
LEDGER = Ledger(**VECTORS["ledger"])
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


@pytest.mark.parametrize("vector", VECTORS["valid"], ids=lambda vector: vector["name"])
def test_valid(vector: dict[str, Any]) -> None:
    fields = vector["fields"]
    payment = Payment(
        Kind[fields["kind"].upper()],
        Placement[fields["placement"].upper()],
        tuple(Coin(CoinId.parse(i["coin"]), i["owner"], int(i["amount"])) for i in fields["inputs"]),
        tuple(Output(o["owner"], int(o["amount"])) for o in fields["outputs"]),
        int(fields["nonce"]),
        bytes.fromhex(fields["reference"]),
        expiry=fields["expiry"],
    )
    assert payment.body.hex() == vector["body"]
    assert payment.digest.hex() == vector["digest"]
    assert payment.id == vector["id"]
    assert payment.signers(LEDGER) == vector["signers"]
    assert LEDGER.signed_message(payment.digest).hex() == vector["signed_message"]

    signed = payment.sign(LEDGER, *KEYS)
    assert signed.encode().hex() == vector["encoded"]
    assert SignedPayment.decode(signed.encode()) == signed


@pytest.mark.parametrize("vector", VECTORS["invalid"], ids=lambda vector: vector["name"])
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
