"""Transfers, refunds and payouts, by the shared cases and against a real cluster."""

import json
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from typing import Any

import pytest
from conftest import ROOT, Cluster
from test_policies import Card

from tollgate import (
    Account,
    Index,
    InDoubt,
    Output,
    Payment,
    Policy,
    Refused,
    RequestError,
    SecretKey,
    Transfers,
)
from tollgate._orders import Order

CASES = json.loads((ROOT / "sdk/transfer-vectors.json").read_text())


@pytest.fixture
def transfers(cluster: Cluster) -> Iterator[Transfers]:
    index = Index(cluster.index_url, token=cluster.admin_token, ca=cluster.admin / "ca.pem", deadline_s=60)
    with cluster.client() as client, index:
        yield Transfers(client, index, deadline_s=180)


class Slow:
    """A server that stalls between hearing of its body and submitting it."""

    def __init__(self, key: SecretKey) -> None:
        self._key, self.key_name = key, key.key_name

    def sign_message(self, message: bytes) -> bytes:
        time.sleep(4)
        return self._key.sign_message(message)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_only_the_body_that_was_asked_for_is_signed(case: dict[str, Any]) -> None:
    item, refund = case["item"], case["item"].get("refund")
    payer, key, asset = item["from"], item["key"], item.get("asset", "")
    if refund:
        amount = int(refund["amount"]) if "amount" in refund else None
        order = Order.of_refund(payer, refund["payment"], amount, refund.get("address"), key, asset)
    else:
        payees = [(it["address"], int(it["amount"])) for it in item["to"]]
        order = Order.of_payout(payer, payees, key, asset, bytes.fromhex(item["reference_hex"]))
    assert order.item == item
    with nullcontext() if case["is_right"] else pytest.raises(RequestError, match="not signed"):
        order.check_all([case["offer"]])
    is_merge = case["is_right"] and not case["offer"]["count"]
    with nullcontext() if is_merge else pytest.raises(RequestError, match="not signed"):
        order.check_all([case["offer"]] * 2)


def test_each_key_pays_once_although_one_of_its_callers_stalls(
    cluster: Cluster, transfers: Transfers
) -> None:
    alice, bob = SecretKey.generate(), SecretKey.generate()
    cluster.mint(alice, *[100] * 10)

    def pay(number: int) -> str:
        return transfers.transfer(
            alice if number % 2 else Slow(alice), bob.address, 7, key=f"é {number // 2}"
        )

    with ThreadPoolExecutor(60) as pool:
        ids = list(pool.map(pay, range(60)))
    assert ids[::2] == ids[1::2]
    assert sorted(ids[::2]) == sorted(entry.id for entry in transfers.index.history(bob.address))
    assert [transfers.index.balance(it.address) for it in (alice, bob)] == [790, 210]


def test_a_refusal_says_why_and_leaves_the_key(cluster: Cluster, transfers: Transfers) -> None:
    alice, bob = SecretKey.generate(), SecretKey.generate()
    with pytest.raises(Refused, match="insufficient_funds"):
        transfers.transfer(alice, bob.address, 5, key="a")
    cluster.mint(alice, 100)
    paid = transfers.transfer(alice, bob.address, 5, key="a", reference=b"rent")
    assert transfers.transfer(alice, bob.address, 5, key="a", reference=b"rent") == paid
    with pytest.raises(Refused, match="key_reused"):
        transfers.transfer(alice, bob.address, 6, key="a", reference=b"rent")
    assert [(it.id, it.reference) for it in transfers.index.history(bob.address)] == [(paid, b"rent")]


def test_a_policy_pays_out_and_is_refunded_where_the_caller_says(
    cluster: Cluster, transfers: Transfers
) -> None:
    alice, card, payees = SecretKey.generate(), Card(), [SecretKey.generate() for _ in range(3)]
    treasury = Account(Policy.parse(f"all({alice.address}, {card.key_name})"), alice, card)
    mint = Payment.mint([Output(treasury.policy.owner, 5000)])
    transfers.client.submit(mint.sign(transfers.client.ledger, cluster.issuer))
    rows = [(payees[number // 1000].address, 2) for number in range(2001)]
    ids = transfers.payout(treasury, rows, key="wages")
    assert ids == transfers.payout(treasury, rows, key="wages")
    assert ids == [entry.id for payee in payees for entry in transfers.index.history(payee.address)]

    with pytest.raises(Refused, match="payer_unknown"):
        transfers.refund(payees[2], ids[2], key="back")
    transfers.refund(payees[2], ids[2], key="back", to=treasury.address)
    assert transfers.index.balance(treasury.address) == 1000


def test_refunds_by_both_calls_at_once_never_exceed_the_sale(cluster: Cluster, transfers: Transfers) -> None:
    shop, buyer, client, index = SecretKey.generate(), SecretKey.generate(), transfers.client, transfers.index
    cluster.mint(buyer, 100)
    sale = transfers.transfer(buyer, shop.address, 100, key="order")
    (paid,) = index.history(shop.address)
    cluster.mint(shop, *[30] * 20)

    def refund(number: int) -> None:
        if number % 2:
            transfers.refund(shop, sale, 30, key=str(number))
        else:
            client.submit(index.refund(paid, 30).sign(client.ledger, shop))

    with ThreadPoolExecutor(12) as pool:
        made = [it.exception() for it in [pool.submit(refund, number) for number in range(12)]].count(None)
    assert (made, index.balance(buyer.address)) == (3, 90)


def test_without_the_index_a_transfer_is_in_doubt(cluster: Cluster) -> None:
    alice = SecretKey.generate()
    with socket.create_server(("127.0.0.1", 0)) as silent, cluster.client() as client:
        index = Index(f"http://127.0.0.1:{silent.getsockname()[1]}", deadline_s=0.2)
        with index, pytest.raises(InDoubt, match="with the same key"):
            Transfers(client, index, deadline_s=0.5).transfer(alice, alice.address, 1, key="a")


def test_a_named_cluster_is_not_paired_with_the_local_index(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TOLLGATE_ENDPOINTS", "https://pay.example.com:7400")
    monkeypatch.delenv("TOLLGATE_INDEX", raising=False)
    with pytest.raises(ValueError, match="TOLLGATE_INDEX"):
        Index()
