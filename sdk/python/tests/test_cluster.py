"""The client against real nodes."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import islice

import pytest
from conftest import Cluster, up

from tollgate import (
    Absent,
    Client,
    CoinId,
    Denied,
    InDoubt,
    Output,
    Payment,
    Rejected,
    SecretKey,
    SignedPayment,
    TollgateError,
    Unavailable,
    pay,
)

ALICE, BOB = SecretKey.generate(), SecretKey.generate()


def test_a_payment_of_two_owners_is_seen_at_once_by_every_node(cluster: Cluster) -> None:
    inputs = cluster.mint(ALICE, 2**63) + cluster.mint(BOB, 2**63 - 1)
    payment = Payment.transfer(inputs, [Output(BOB.public, 2**64 - 1)])
    client = cluster.client()
    assert not client.is_accepted(payment.id)
    assert client.coin(payment.coins[0]) == Absent.NOT_FOUND

    client.submit(payment.sign(client.ledger, ALICE, BOB))
    for node in (cluster.client([endpoint]) for endpoint in cluster.endpoints):
        assert node.is_accepted(payment.id)
        assert [node.coin(coin) for coin in inputs + payment.coins] == [Absent.SPENT_OR_MISSING] * 2 + [
            *payment.coins
        ]
        node.submit(payment.sign(client.ledger, ALICE, BOB))


def test_a_payment_reads_back_whole_and_its_coins_by_id_alone(cluster: Cluster) -> None:
    client = cluster.client()
    (coin,) = cluster.mint(ALICE, 10)
    signed = Payment.transfer([coin], [Output(BOB.public, 10)], b"rent").sign(client.ledger, ALICE)
    assert client.payment(signed.id) is None

    client.submit(signed)
    record, parent = client.payment(signed.id), client.payment(coin.id.payment)
    assert record and parent
    assert record.signed == signed
    assert record.timestamp_us > parent.timestamp_us
    assert client.coin(CoinId(signed.id, 0)) == signed.payment.coins[0]
    assert client.coin(CoinId(signed.id, 1)) == client.coin(coin.id) == Absent.SPENT_OR_MISSING


def test_a_redemption_needs_the_issuer(cluster: Cluster) -> None:
    client = cluster.client()
    redemption = Payment.redeem(cluster.mint(ALICE, 10), [Output(ALICE.public, 3)])
    with pytest.raises(Rejected, match="bad_signature"):
        client.submit(redemption.sign(replace(client.ledger, issuer=ALICE.public), ALICE))
    client.submit(redemption.sign(client.ledger, ALICE, cluster.issuer))
    assert client.coin(redemption.coins[0]) == redemption.coins[0]


def test_each_payment_of_a_batch_has_its_own_outcome(cluster: Cluster) -> None:
    client = cluster.client()
    coins = cluster.mint(ALICE, 10, 10, 10, 10, 10)
    stated = [
        coins[0],
        coins[1],
        replace(coins[2], amount=11),
        replace(coins[3], owner=BOB.public),
        replace(coins[4], id=CoinId(coins[4].id.payment, 5)),
    ]
    payments = [Payment.transfer([coin], [Output(BOB.public, coin.amount)]) for coin in stated]
    child = pay(payments[0].coins, [Output(ALICE.public, 1)], change_to=BOB.public)
    signed = [payment.sign(client.ledger, ALICE, BOB) for payment in [child, *payments]]
    signed[2] = SignedPayment(payments[1], signed[1].signatures)

    codes = [
        outcome.code if isinstance(outcome, Rejected) else outcome for outcome in client.submit_all(signed)
    ]
    assert codes == [None, None, "bad_signature", "wrong_amount", "spent_or_missing", "no_such_output"]


def test_of_rivals_at_different_nodes_exactly_one_wins(cluster: Cluster) -> None:
    coins, ledger = cluster.mint(ALICE, *[10] * 600), cluster.client().ledger

    def spend_all(endpoint: str) -> list[TollgateError | None]:
        rivals = (Payment.transfer([coin], [Output(BOB.public, 10)], endpoint.encode()) for coin in coins)
        return cluster.client([endpoint]).submit_all(rival.sign(ledger, ALICE) for rival in rivals)

    with ThreadPoolExecutor() as pool:
        for outcomes in zip(*pool.map(spend_all, cluster.endpoints), strict=True):
            assert outcomes.count(None) == 1
            assert [lost.code for lost in outcomes if isinstance(lost, Rejected)] == ["spent_or_missing"] * 2


def test_an_orphan_is_in_doubt_and_is_accepted_once_its_parent_is(cluster: Cluster) -> None:
    client = cluster.client()
    parent = Payment.mint([Output(ALICE.public, 10)])
    child = pay(parent.coins, [Output(BOB.public, 10)], change_to=ALICE.public).sign(client.ledger, ALICE)
    with pytest.raises(InDoubt):
        cluster.client(deadline_s=3).submit(child)
    client.submit(parent.sign(client.ledger, cluster.issuer))
    client.submit(child)


def test_a_sweep_stops_at_a_spent_receipt_and_goes_on_without_it(cluster: Cluster) -> None:
    client = cluster.client()
    first, *receipts = cluster.mint(BOB, *[1] * 701)
    client.submit(Payment.transfer([receipts[600]], [Output(ALICE.public, 1)]).sign(client.ledger, BOB))

    expiry = client.expiry()
    sweep = client.sweep(first, receipts, BOB, expiry=expiry)
    heads = list(islice(sweep, 600))
    with pytest.raises(Rejected, match="spent_or_missing"):
        next(sweep)
    *_, last = client.sweep(heads[-1], receipts[601:], BOB, expiry=expiry)
    assert last.amount == 700 and client.coin(last) == last


@pytest.mark.parametrize("token", ["", "guess"])
def test_a_bad_credential_is_denied(cluster: Cluster, token: str) -> None:
    with pytest.raises(Denied):
        Client(cluster.endpoints, token=token, ca=cluster.admin / "ca.pem").is_accepted("00" * 32)


def test_a_node_of_another_authority_is_not_trusted(cluster: Cluster) -> None:
    with pytest.raises(Unavailable):
        Client(cluster.endpoints, token=cluster.token, deadline_s=1).is_accepted("00" * 32)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["frozen", "killed"])
def test_a_sweep_fails_over_when_its_node_is_lost(fault: signal.Signals) -> None:
    with up("--secure") as cluster:
        client = cluster.client()
        first, *receipts = cluster.mint(BOB, *[1] * 1500)
        for head in client.sweep(first, receipts, BOB, expiry=client.expiry()):
            if head.amount == 100:
                os.kill(cluster.pids[0], fault)
        assert head.amount == 1500 and client.coin(head) == head
        if fault == signal.SIGSTOP:
            os.kill(cluster.pids[0], signal.SIGCONT)
