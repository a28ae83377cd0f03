"""Policies and issuers, by the shared vectors and against real clusters."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

import pytest
from conftest import BINARY, Cluster, up
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from test_vectors import LEDGER, VECTORS

from tollgate import (
    Client,
    Index,
    InDoubt,
    InvalidPayment,
    Output,
    Payment,
    Placement,
    Policy,
    Rejected,
    SecretKey,
    SignedPayment,
    p256_signer,
)
from tollgate.feed import FeedReader


@pytest.mark.parametrize("vector", VECTORS["policies"])
def test_policies(vector: dict[str, str]) -> None:
    policy = Policy.parse(vector["text"])
    assert {"text": str(policy), "encoded": policy.encode().hex(), "owner": policy.owner} == vector


@pytest.mark.parametrize("vector", VECTORS["invalid_policies"], ids=lambda vector: vector["name"])
def test_invalid_policies(vector: dict[str, str]) -> None:
    with pytest.raises(ValueError):
        Policy.parse(vector["text"])


@pytest.mark.parametrize("vector", VECTORS["proofs"], ids=lambda vector: vector["name"])
def test_proofs(vector: dict[str, Any]) -> None:
    signed = Payment.decode(bytes.fromhex(vector["body"])).sign(
        replace(LEDGER, current_issuer=vector["issuer"]),
        policies=map(Policy.parse, vector["policies"]),
        signatures={signer: bytes.fromhex(signature) for signer, signature in vector["signatures"].items()},
    )
    assert signed.encode().hex() == vector["encoded"]
    assert SignedPayment.decode(signed.encode()) == signed


@pytest.mark.parametrize(
    "vector",
    [it for it in VECTORS["invalid_proofs"] if it["code"] != "bad_signature"],
    ids=lambda it: it["name"],
)
def test_invalid_proofs(vector: dict[str, Any]) -> None:
    with pytest.raises(InvalidPayment) as raised:
        SignedPayment.decode(bytes.fromhex(vector["encoded"]))
    assert (raised.value.code, raised.value.input) == (vector["code"], vector["input"])


class Card:
    """A signer whose key the SDK never sees."""

    def __init__(self) -> None:
        self._key, self.uses = ec.generate_private_key(ec.SECP256R1()), 0
        self.key_name = p256_signer(self._key.public_key())

    def sign_message(self, message: bytes) -> bytes:
        self.uses += 1
        return self._key.sign(message, ec.ECDSA(hashes.SHA256()))


def test_a_signer_signs_alone_and_in_a_policy_and_only_when_it_is_needed(cluster: Cluster) -> None:
    alice, card = SecretKey.generate(), Card()
    both = Policy.parse(f"all({alice.address}, {card.key_name})")
    coins = cluster.mint(alice, 5)
    with cluster.client() as client:
        for owner in (Policy.parse(card.key_name).owner, both.owner, alice.public):
            payment = Payment.transfer(coins, [Output(owner, 5)])
            client.submit(payment.sign(client.ledger, card, alice, policies=[both]))
            coins = payment.coins
    assert card.uses == 2


def test_a_capture_that_races_a_reclaim_has_one_winner(cluster: Cluster) -> None:
    shop, card = SecretKey.generate(), ec.generate_private_key(ec.SECP256R1())
    buyer = p256_signer(card.public_key())
    with cluster.client() as one, cluster.client(cluster.endpoints[::-1]) as other:
        # The two windows overlap, so that only the coin can decide.
        start, end = one.expiry(-60), one.expiry(600)
        hold = Policy.parse(f"any(all({shop.address}, before({end})), all({buyer}, after({start})))")
        mint = Payment.mint([Output(hold.owner, 5)] * 40)
        one.submit(mint.sign(one.ledger, cluster.issuer))
        tries: list[tuple[Client, SignedPayment]] = []
        for number, coin in enumerate(mint.coins):
            capture = replace(
                Payment.transfer([coin], [Output(shop.public, 5)]), placement=Placement(number % 2)
            )
            reclaim = replace(capture, outputs=(Output(Policy.parse(buyer).owner, 5),))
            by_card = {buyer: card.sign(reclaim.message(one.ledger), ec.ECDSA(hashes.SHA256()))}
            tries.append((one, capture.sign(one.ledger, shop, policies=[hold])))
            tries.append((other, reclaim.sign(one.ledger, policies=[hold], signatures=by_card)))
        with ThreadPoolExecutor(len(tries)) as pool:
            errors = [
                it.exception() for it in [pool.submit(client.submit, signed) for client, signed in tries]
            ]
    codes = [error.code if isinstance(error, Rejected) else error for error in errors]
    assert all(set(codes[at : at + 2]) == {None, "spent_or_missing"} for at in range(0, len(codes), 2))

    winners = {signed for (_, signed), error in zip(tries, errors, strict=True) if not error}
    access: dict[str, Any] = {"token": cluster.admin_token, "ca": cluster.admin / "ca.pem"}
    history = Index(cluster.index_url, **access).history(hold.address)
    assert {entry.id for entry in history} == {mint.id} | {signed.id for signed in winners}
    fed: set[SignedPayment] = set()
    for batch in FeedReader(cluster.endpoints, owners=[hold.address], **access):
        fed |= {entry.signed for entry in batch if entry.id != mint.id}
        if len(fed) >= len(winners):
            break
    assert fed == winners


def test_a_rotation_that_an_outside_key_signs() -> None:
    with up("--secure") as cluster:

        def run(*words: str, fails: str = "") -> bytes:
            access = {
                "ENDPOINTS": cluster.endpoints[0],
                "TOKEN": cluster.admin_token,
                "CA": cluster.admin / "ca.pem",
            }
            environment = os.environ | {f"TOLLGATE_{name}": str(value) for name, value in access.items()}
            done = subprocess.run(
                [BINARY, *words], cwd=cluster.folder, env=environment, capture_output=True, check=False
            )
            assert bool(done.returncode) == bool(fails) and fails in done.stderr.decode(), done.stderr
            return done.stdout

        new, vault = SecretKey.generate(), ec.generate_private_key(ec.SECP256R1())
        cold, old_key = Policy.parse(p256_signer(vault.public_key())), str(cluster.admin / "issuer.key")
        with cluster.client() as client:
            early, late = (
                Payment.mint([Output(new.public, 1)]).sign(client.ledger, cluster.issuer) for _ in "12"
            )
            client.submit(early)

        run("proposal", "rotate", "--issuer", new.address, "--out", "0", fails="give --recovery too")
        for name, recovery in (("1", cold.address), ("rival", new.address)):
            run("proposal", "rotate", "--recovery", recovery, "--out", name)
            run("proposal", "sign", name, "--key", old_key)
        run("proposal", "submit", "1")
        run("proposal", "submit", "rival", fails="the next rotation is number 2")
        cluster.mint(new, 1)

        # The old key is still the issuer, but can appoint nobody.
        forged = json.loads((cluster.folder / "rival").read_text()) | {"signatures": {}}
        forged["subject"]["rotation"]["appointment"]["number"] = 2
        (cluster.folder / "forged").write_text(json.dumps(forged), encoding="utf-16")
        run("proposal", "sign", "forged", "--key", old_key)
        run("proposal", "submit", "forged", fails="by the recovery owner")

        (cluster.folder / "cold").write_text(f"{cold}\r\n", encoding="utf-8-sig")
        run("proposal", "rotate", "--issuer", new.address, "--signed-by", "cold", "--out", "2")
        message = run("proposal", "show", "2", "--message")
        (cluster.folder / "der").write_bytes(vault.sign(message, ec.ECDSA(hashes.SHA256())))
        run("proposal", "sign", "2", "--signer", str(cold), "--signature", "der")
        for name in "22":
            run("proposal", "submit", name)
        run("proposal", "submit", "1", fails="replaced it")

        with cluster.client(deadline_s=3) as client, pytest.raises(InDoubt) as doubt:
            client.submit(late)
        assert doubt.value.code == "not_issuer"
        with cluster.client() as client:
            client.submit(early)
            client.submit(late.payment.sign(client.ledger, new))
