"""The client says "accepted" only if a node did, never hides an acceptance, and says why it is in doubt."""

import json
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from typing import Any

import pytest
from conftest import Cluster

from tollgate import (
    Absent,
    BadHead,
    Client,
    Denied,
    InDoubt,
    InvalidPayment,
    Ledger,
    MaybeLost,
    Output,
    Payment,
    Rejected,
    RolledBack,
    SecretKey,
    SignedPayment,
    Status,
    SweepExpired,
    Unavailable,
)

ALICE = SecretKey.generate()
MINTS = [
    Payment.mint([Output(ALICE.public, 1)]).sign(Ledger("00" * 16, ALICE.public), ALICE) for _ in range(501)
]
ID = MINTS[0].id


@contextmanager
def gateway_url(respond: Callable[[Any], tuple[int, Any]]) -> Iterator[str]:
    """Something that is not a node. `respond` gets the request's JSON, if it has any."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request = self.rfile.read(int(self.headers.get("content-length", 0)))
            status, reply = respond(json.loads(request or "null"))
            body = json.dumps(reply).encode()
            self.send_response(status)
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST

        def log_message(self, *_: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextmanager
def gateway(respond: Callable[[Any], tuple[int, Any]], deadline_s: float = 60) -> Iterator[Client]:
    with gateway_url(respond) as url, Client(url, token="", deadline_s=deadline_s) as client:
        yield client


@pytest.mark.parametrize(
    ("status", "reply"),
    [
        (202, {"message": "queued"}),
        (202, {"id": ID, "status": "accepted", "outcomes": [{"id": ID, "status": "accepted"}]}),
        (200, {"message": "queued"}),
        (200, {"id": ID, "status": "queued", "outcomes": [{"id": ID, "status": "queued"}]}),
        (200, {"id": "00" * 32, "status": "accepted", "outcomes": [{"id": "00" * 32, "status": "accepted"}]}),
        (200, {"outcomes": []}),
        (200, ["accepted"]),
        (422, {"retry": False}),
        (502, "retry"),
    ],
)
def test_only_a_nodes_answer_about_this_payment_counts(status: int, reply: Any) -> None:
    with gateway(lambda _: (status, reply), deadline_s=0.1) as client:
        with pytest.raises(InDoubt):
            client.submit(MINTS[0])
        assert isinstance(client.submit_all(MINTS[:1])[0], InDoubt)
        with pytest.raises(Unavailable):
            client.is_accepted(ID)
        with pytest.raises(Unavailable):
            client.coin(MINTS[0].payment.coins[0])
        with pytest.raises(Unavailable):
            _ = client.ledger


def test_a_credential_that_is_refused_midway_hides_no_acceptance() -> None:
    def respond(request: Any) -> tuple[int, Any]:
        if len(request["payments"]) == 1:
            return 401, {"code": "credential_revoked", "message": "revoked", "retry": False}
        return 200, {"outcomes": [{"id": mint.id, "status": "accepted"} for mint in MINTS[:500]]}

    with gateway(respond) as client:
        *accepted, last = client.submit_all(MINTS)
    assert accepted == [None] * 500 and isinstance(last, Denied)


def test_a_payroll_that_cannot_be_built_is_not_sent_in_part(cluster: Cluster) -> None:
    client, coins = cluster.client(), cluster.mint(ALICE, *[10] * 600)

    def payroll() -> Iterator[SignedPayment]:
        for row, coin in enumerate(coins):
            output = Output(ALICE.public, 11 if row == 550 else 10)
            yield Payment.transfer([coin], [output]).sign(client.ledger, ALICE)

    with pytest.raises(InvalidPayment):
        client.submit_all(payroll())
    assert client.coin(coins[0]) == coins[0]


def test_a_sweep_does_not_blame_its_receipts_for_a_spent_head(cluster: Cluster) -> None:
    client = cluster.client()
    head, *receipts = cluster.mint(ALICE, 5, 1, 2, 3)
    client.submit(Payment.transfer([head], [Output(ALICE.public, 5)]).sign(client.ledger, ALICE))
    with pytest.raises(BadHead, match="spent_or_missing"):
        list(client.sweep(head, receipts, ALICE, expiry=client.expiry()))


def test_a_sweep_yields_every_link_before_one_that_cannot_be_built(cluster: Cluster) -> None:
    head, *receipts = cluster.mint(ALICE, 5, 1, 2) + cluster.mint(ALICE, 2**64 - 1)
    client = cluster.client()
    sweep = client.sweep(head, receipts, ALICE, expiry=client.expiry())
    assert [next(sweep).amount, next(sweep).amount] == [6, 8]
    with pytest.raises(InvalidPayment, match="overflow"):
        next(sweep)


def test_a_doubt_gives_the_reason_that_a_node_gave(cluster: Cluster) -> None:
    """A node holds an orphan for two seconds, so the deadline cuts the last try short."""
    client = cluster.client(deadline_s=7)
    unsent = Payment.mint([Output(ALICE.public, 1)])
    orphan = Payment.transfer(unsent.coins, [Output(ALICE.public, 1)]).sign(client.ledger, ALICE)
    with pytest.raises(InDoubt, match="parent_unseen") as doubt:
        client.submit(orphan)
    assert doubt.value.code == "parent_unseen"


def test_each_doubt_of_a_batch_has_its_own_reason() -> None:
    def outcome(mint: SignedPayment, code: str) -> Any:
        error = {"code": code, "message": "", "retry": True, "retry_after_ms": 120_000}
        return {"id": mint.id, "status": "retry", "error": error}

    codes = ["input_held", "ledger_full"]
    with gateway(lambda _: (200, {"outcomes": list(map(outcome, MINTS, codes))})) as client:
        assert [doubt.code for doubt in client.submit_all(MINTS[:2]) if isinstance(doubt, InDoubt)] == codes


LOST = {"code": "maybe_lost", "message": "lost", "retry": False}


def test_a_payment_that_a_restore_may_have_lost_is_called_that() -> None:
    for for_good, name in ((False, "MAYBE_LOST"), (True, "MAYBE_LOST_FOR_GOOD")):
        reply = {"id": ID, "status": "maybe_lost", "for_good": for_good}
        with gateway_url(partial(lambda reply, _: (200, reply), reply)) as url, Client(url) as client:
            assert (client.status(ID), client.payment(ID)) == (Status[name], None)
            reply["id"] = f"{ID}:0"
            assert client.coin(f"{ID}:0") == Absent[name]
    with gateway_url(lambda _: (422, LOST)) as url, Client(url) as client, pytest.raises(MaybeLost):
        client.submit(MINTS[0])
    assert (RolledBack("epoch 0 was cut at timestamp 17").cut, RolledBack("other records").cut) == (17, None)


@pytest.mark.parametrize(("status", "error"), [("maybe_lost", BadHead), ("unspent", SweepExpired)])
def test_a_sweep_tells_a_lost_head_from_a_lost_link(status: str, error: type[Exception]) -> None:
    def respond(request: Any) -> tuple[int, Any]:
        if request:
            return 200, {"outcomes": [{"status": "rejected", "error": LOST}]}
        return 200, {
            "id": f"{ID}:0",
            "status": status,
            "for_good": True,
            "owner": ALICE.public,
            "amount": "1",
        }

    with gateway_url(respond) as url, Client(url) as client, pytest.raises(error):
        client.ledger = Ledger("00" * 16, ALICE.public)
        list(client.sweep(MINTS[0].payment.coins[0], MINTS[1].payment.coins, ALICE, expiry=1000))


@pytest.mark.parametrize(("for_good", "error"), [(False, SweepExpired), (True, Rejected)])
def test_a_sweep_blames_a_receipt_that_is_lost_for_good(for_good: bool, error: type[Exception]) -> None:
    head, receipt = (mint.payment.coins[0] for mint in MINTS[:2])
    look_ups = iter(
        [
            {"id": str(head.id), "status": "unspent", "owner": head.owner, "amount": str(head.amount)},
            {"id": str(receipt.id), "status": "maybe_lost", "for_good": for_good},
        ]
    )
    expired = {"outcomes": [{"status": "rejected", "error": LOST | {"code": "expired"}}]}
    with (
        gateway_url(lambda request: (200, expired if request else next(look_ups))) as url,
        Client(url) as client,
        pytest.raises(error),
    ):
        client.ledger = Ledger("00" * 16, ALICE.public)
        list(client.sweep(head, [receipt], ALICE, expiry=1000))
