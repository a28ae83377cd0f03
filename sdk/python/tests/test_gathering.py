"""Concurrent submissions travel together, and each gets its own outcome."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Any
from unittest.mock import patch

import pytest
from conftest import Cluster
from test_outcomes import MINTS, gateway

from tollgate import AsyncClient, Denied, InDoubt, Output, Payment, Rejected, SecretKey, SignedPayment, Status

ALICE = SecretKey.generate()
BUSY = {"code": "busy", "message": "", "retry": True, "retry_after_ms": 1}


def test_a_payment_that_must_be_retried_holds_up_no_other() -> None:
    sizes: list[int] = []
    stuck, may_end = MINTS[250], Event()

    def respond(request: Any) -> tuple[int, Any]:
        submissions = request.get("payments", [request])
        ids = [SignedPayment.decode(bytes.fromhex(it["encoded"])).id for it in submissions]
        sizes.append(len(ids))
        if stuck.id in ids and may_end.is_set():
            return 401, {"retry": False, "message": "revoked"}
        if "payments" not in request:
            return (503, BUSY) if ids == [stuck.id] else (200, {"id": ids[0], "status": "accepted"})
        retry = {"status": "retry", "error": BUSY}
        return 200, {
            "outcomes": [{"id": it, "status": "accepted"} | (retry if it == stuck.id else {}) for it in ids]
        }

    with gateway(respond) as client:
        outcomes = {mint.id: client.submit_later(mint) for mint in MINTS}
        held = outcomes.pop(stuck.id)
        assert [outcome.exception(60) for outcome in outcomes.values()] == [None] * 500
        assert not held.done() and not held.cancel()
        may_end.set()
        with pytest.raises(Denied):
            held.result(60)
    assert max(sizes) > 1


def test_a_cancelled_task_and_a_closed_loop_strand_no_other_task() -> None:
    may_answer = Event()

    def respond(request: Any) -> tuple[int, Any]:
        may_answer.wait(60)
        payments = [
            SignedPayment.decode(bytes.fromhex(it["encoded"])) for it in request.get("payments", [request])
        ]
        outcomes = [{"id": it.id, "status": "accepted"} for it in payments]
        return 200, {"outcomes": outcomes} if "payments" in request else outcomes[0]

    async def start(client: AsyncClient) -> list[asyncio.Task[None]]:
        tasks = [asyncio.create_task(client.submit(mint)) for mint in MINTS[:20]]
        await asyncio.sleep(0)
        return tasks

    async def finish(client: AsyncClient) -> None:
        tasks = await start(client)
        assert all(task.cancel() for task in tasks[::2])
        may_answer.set()
        assert await asyncio.wait_for(asyncio.gather(*tasks[1::2]), 60) == [None] * 10

    with gateway(respond) as blocking:
        client = AsyncClient(blocking)
        asyncio.run(start(client))
        asyncio.run(finish(client))


@pytest.mark.parametrize("fault", [RuntimeError, KeyboardInterrupt])
def test_a_thread_that_does_not_start_strands_no_payment(fault: Any) -> None:
    def respond(request: Any) -> tuple[int, Any]:
        return 200, {"id": SignedPayment.decode(bytes.fromhex(request["encoded"])).id, "status": "accepted"}

    def start() -> None:
        joined.append(client.submit_later(MINTS[1]))
        raise fault

    joined: list[Any] = []
    with gateway(respond) as client:
        with patch("tollgate._gatherer.Thread") as thread, pytest.raises(fault):
            thread.return_value.start = start
            client.submit_later(MINTS[0])
        assert isinstance(joined[0].exception(0), InDoubt)
        assert client.submit_later(MINTS[2]).exception(60) is None


def test_a_retry_is_never_final() -> None:
    answers: Any = iter([{"status": "retry", "error": BUSY | {"retry": False}}, {"status": "accepted"}])
    with gateway(lambda _: (200, {"outcomes": [{"id": MINTS[0].id} | next(answers)]})) as client:
        assert client.submit_all(MINTS[:1]) == [None]


def rivals(cluster: Cluster) -> list[SignedPayment]:
    """Pairs that spend the same coin."""
    coins, ledger = cluster.mint(ALICE, *[1] * 600), cluster.client().ledger
    spends = (
        Payment.transfer([coin], [Output(ALICE.public, 1)], note) for coin in coins for note in (b"a", b"b")
    )
    return [spend.sign(ledger, ALICE) for spend in spends]


def check(cluster: Cluster, payments: list[SignedPayment], outcomes: list[Any]) -> None:
    assert all(outcome is None or isinstance(outcome, Rejected) for outcome in outcomes)
    accepted = [outcome is None for outcome in outcomes]
    assert all(a != b for a, b in zip(accepted[::2], accepted[1::2], strict=True))
    assert [again is None for again in cluster.client().submit_all(payments)] == accepted


def test_each_thread_gets_its_own_payments_outcome(cluster: Cluster) -> None:
    payments = rivals(cluster)
    with cluster.client() as client, ThreadPoolExecutor(64) as pool:
        calls = [pool.submit(client.submit, payment) for payment in payments]
        check(cluster, payments, [call.exception() for call in calls])


def test_each_task_gets_its_own_payments_outcome(cluster: Cluster) -> None:
    payments = rivals(cluster)

    async def run() -> None:
        async with AsyncClient(cluster.client()) as client:
            outcomes = await asyncio.gather(*map(client.submit, payments), return_exceptions=True)
            check(cluster, payments, outcomes)
            winner = payments[outcomes.index(None)]
            assert await client.status(winner.id) == Status.ACCEPTED
            assert await client.coin(winner.payment.coins[0]) == winner.payment.coins[0]

    asyncio.run(run())
