"""A client that was used before a fork, as in a pool of workers."""

import multiprocessing
import threading
from collections.abc import Iterator
from dataclasses import replace
from multiprocessing.connection import Connection

from conftest import up

from tollgate import Output, Payment, Rejected, SecretKey, SignedPayment

ALICE = SecretKey.generate()


def test_the_children_of_a_fork_do_not_take_each_others_answers() -> None:
    with up() as cluster, cluster.client(cluster.endpoints[:1]) as client:
        context = multiprocessing.get_context("fork")
        barrier = context.Barrier(8)

        def pay(payment: SignedPayment, report: Connection) -> None:
            barrier.wait()
            try:
                client.submit(payment)
                report.send(True)
            except Rejected:
                report.send(False)

        for _ in range(20):
            coins = cluster.mint(ALICE, *[1] * 8)
            for coin in coins[::2]:
                client.submit(Payment.transfer([coin], [Output(ALICE.public, 1)]).sign(client.ledger, ALICE))
            bob = Output(SecretKey.generate().public, 1)
            payments = [Payment.transfer([coin], [bob]).sign(client.ledger, ALICE) for coin in coins]
            pipes = [context.Pipe(duplex=False) for _ in payments]
            children = [
                context.Process(target=pay, args=(it, pipe[1]))
                for it, pipe in zip(payments, pipes, strict=True)
            ]
            for child in children:
                child.start()
            for child in children:
                child.join()
            assert [pipe[0].poll() and pipe[0].recv() for pipe in pipes] == [False, True] * 4


def test_a_child_can_build_a_payment_though_a_thread_was_building_one_at_the_fork() -> None:
    is_building, has_forked = threading.Event(), threading.Event()

    class Slow(tuple[Output, ...]):
        def __iter__(self) -> Iterator[Output]:
            if threading.current_thread().name == "builder":
                is_building.set()
                has_forked.wait()
            return super().__iter__()

    mint = Payment.mint([Output(ALICE.public, 1)])
    slow = replace(mint, outputs=Slow(mint.outputs))
    threading.Thread(target=lambda: slow.coins, name="builder").start()
    is_building.wait()
    child = multiprocessing.get_context("fork").Process(target=lambda: mint.coins, daemon=True)
    child.start()
    has_forked.set()
    child.join(30)
    assert child.exitcode == 0
