"""Expiry, against real nodes: late clients, and clients whose clock is wrong."""

import time
from types import SimpleNamespace

import pytest
from conftest import Cluster

from tollgate import Client, Expired, InDoubt, Output, Payment, SecretKey, Status, SweepExpired
from tollgate._clock import Clock

ALICE = SecretKey.generate()
YEAR_S = 365 * 86_400


def outlast(client: Client, near: str, expiry: int) -> None:
    """Waits until the shard of the ID `near` has passed `expiry`."""
    deadline = time.monotonic() + 60
    while client.status(f"{near[:16]}{'0' * 40}{expiry:08x}") != Status.EXPIRED:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_after_its_expiry_a_payment_is_accepted_or_expired_for_good(cluster: Cluster) -> None:
    client = cluster.client()
    expiry = client.expiry(5)
    sent, unsent = (Payment.mint([Output(ALICE.public, 1)], expiry=expiry) for _ in range(2))
    signed = [mint.sign(client.ledger, cluster.issuer) for mint in (sent, unsent)]
    client.submit(signed[0])
    for mint in (sent, unsent):
        outlast(client, mint.id, expiry)

    for node in (cluster.client([endpoint]) for endpoint in cluster.endpoints):
        assert [node.status(sent.id), node.status(unsent.id)] == [Status.ACCEPTED, Status.EXPIRED]
        accepted, expired = node.submit_all(signed)
        assert accepted is None and isinstance(expired, Expired)


def test_an_expiry_too_far_ahead_leaves_the_payment_in_doubt(cluster: Cluster) -> None:
    client = cluster.client(deadline_s=4)
    mint = Payment.mint([Output(ALICE.public, 1)], expiry=client.expiry(YEAR_S))
    with pytest.raises(InDoubt) as doubt:
        client.submit(mint.sign(client.ledger, cluster.issuer))
    assert (doubt.value.code, cluster.client().status(mint.id)) == ("expiry_too_far", Status.NOT_FOUND)


@pytest.mark.parametrize("error_s", [YEAR_S, -600, -YEAR_S])
def test_a_wrong_clock_costs_no_payment(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, error_s: int
) -> None:
    wrong = SimpleNamespace(time=lambda: time.time() + error_s, monotonic=time.monotonic)
    monkeypatch.setattr("tollgate._clock.time", wrong)
    client = cluster.client()
    outlast(client, "0" * 64, int(time.time()) - 60)
    payment = Payment.mint([Output(ALICE.public, 1)], expiry=client.expiry())
    client.submit(payment.sign(client.ledger, cluster.issuer))


@pytest.mark.parametrize(("error_s", "expired_first"), [(YEAR_S, False), (-YEAR_S, True)])
def test_a_clock_that_goes_wrong_later_costs_at_most_one_payment(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, error_s: int, expired_first: bool
) -> None:
    client = cluster.client()
    client.expiry()
    wrong = SimpleNamespace(time=lambda: time.time() + error_s, monotonic=time.monotonic)
    monkeypatch.setattr("tollgate._clock.time", wrong)

    def mint() -> None:
        payment = Payment.mint([Output(ALICE.public, 1)], expiry=client.expiry())
        client.submit(payment.sign(client.ledger, cluster.issuer))

    if expired_first:
        with pytest.raises(Expired):
            mint()
    mint()


@pytest.mark.parametrize(("lead_s", "node_error_s"), [(300, YEAR_S), (7200, 0)])
def test_a_client_comes_back_from_a_ledger_time_that_was_ahead(
    monkeypatch: pytest.MonkeyPatch, lead_s: int, node_error_s: int
) -> None:
    true_s = 1_900_000_000
    monkeypatch.setattr(
        "tollgate._clock.time", SimpleNamespace(time=lambda: true_s, monotonic=lambda: true_s)
    )
    clock = Clock(lambda: true_s + node_error_s, lambda _: False)
    clock.heard_expired(true_s + lead_s)
    assert clock.now() >= true_s + lead_s

    true_s, node_error_s = true_s + lead_s, 0
    assert clock.now() == true_s


def test_a_sweep_that_is_resumed_after_its_expiry_finds_its_true_head(cluster: Cluster) -> None:
    client = cluster.client()
    first, *receipts = cluster.mint(ALICE, *[1] * 701)
    expiry = client.expiry(5)
    # The first batch of 500 links is accepted, and the merchant dies after hearing of one.
    next(client.sweep(first, receipts, ALICE, expiry=expiry))
    outlast(client, first.id.payment, expiry)

    heads = []
    with pytest.raises(SweepExpired):
        for head in client.sweep(first, receipts, ALICE, expiry=expiry):
            heads.append(head)  # noqa: PERF402 - The heads before the error are wanted.
    *_, last = client.sweep(heads[-1], receipts[len(heads) :], ALICE, expiry=client.expiry())
    assert last.amount == 701 and client.coin(last) == last
