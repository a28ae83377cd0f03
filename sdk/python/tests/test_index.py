"""A shop's questions, against a real index with TLS and credentials."""

import json
import queue
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import httpx
import pytest
from conftest import BINARY, Cluster
from standardwebhooks.webhooks import Webhook

from tollgate import (
    BadWebhook,
    Denied,
    Index,
    InsufficientFunds,
    MaybePaidEarlier,
    Output,
    Payment,
    PaymentRequest,
    Policy,
    Rejected,
    RequestError,
    SecretKey,
    Unavailable,
    pay,
    verify_webhook,
)


@pytest.fixture
def index(cluster: Cluster) -> Iterator[Index]:
    with Index(
        cluster.index_url, token=cluster.admin_token, ca=cluster.admin / "ca.pem", deadline_s=60
    ) as index:
        yield index


def submit(cluster: Cluster, payment: Payment, *keys: SecretKey) -> Payment:
    with cluster.client() as client:
        client.submit(payment.sign(client.ledger, *keys))
    return payment


def buy(cluster: Cluster, payer: SecretKey, shop: SecretKey, amount: int, reference: str) -> Payment:
    outputs = [Output(shop.public, amount)]
    return submit(cluster, Payment.transfer(cluster.mint(payer, amount), outputs, reference.encode()), payer)


def test_the_key_alone_recovers_many_pages_of_coins_and_payments(cluster: Cluster, index: Index) -> None:
    owner, client = SecretKey.generate(), cluster.client()
    assert (index.balance(owner.address), index.coins(owner.address)) == (0, [])
    mints = [Payment.mint([Output(owner.public, amount)]) for amount in [*range(1, 1100), 2**64 - 1]]
    assert not any(client.submit_all(mint.sign(client.ledger, cluster.issuer) for mint in mints))

    assert index.coins(owner.address) == [mint.coins[0] for mint in reversed(mints)]
    assert index.balance(owner.address) == sum(range(1100)) + 2**64 - 1
    history = list(index.history(owner.address))
    assert sorted(entry.id for entry in history) == sorted(mint.id for mint in mints)
    assert history[-1].balance == index.balance(owner.address)
    assert list(index.history(owner.address, newest_first=True)) == history[::-1]
    assert index.balance(owner.address, at=history[0].timestamp_us - 1) == 0
    assert [coin.amount for coin in index.coins(owner.address, amount=7)] == [7]
    with pytest.raises(InsufficientFunds):
        index.coins(SecretKey.generate().address, amount=1)


def test_only_enough_of_others_money_settles_an_invoice(cluster: Cluster, index: Index) -> None:
    shop, payer = SecretKey.generate(), SecretKey.generate()
    request = PaymentRequest(index.ledger_id, shop.address, 30, "café & 1+1")
    buy(cluster, payer, shop, 29, request.reference)
    buy(cluster, payer, shop, 30, "another order")
    joint = cluster.mint(shop, 1) + cluster.mint(payer, 30)
    submit(
        cluster, Payment.transfer(joint, [Output(shop.public, 31)], request.reference.encode()), shop, payer
    )
    assert index.balance(shop.address) == 90
    assert index.wait_for_invoice(request, timeout_s=1) is None

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(index.wait_for_invoice, request, 60)
        payment = buy(cluster, payer, shop, 30, request.reference)
        paid = waiting.result()
    assert paid and (paid.id, paid.coins) == (payment.id, payment.coins)
    assert not paid.settles(replace(request, address=payer.address))
    with pytest.raises(ValueError, match="another ledger"):
        index.wait_for_invoice(replace(request, ledger="0" * 32))


def test_an_invoice_is_paid_from_the_moment_of_its_ack(cluster: Cluster, index: Index) -> None:
    shop, payer = SecretKey.generate(), SecretKey.generate()
    request = PaymentRequest(index.ledger_id, shop.address, 30, "order")
    buy(cluster, payer, shop, 29, request.reference)
    assert index.balance(shop.address) == 29
    payment = buy(cluster, payer, shop, 30, request.reference)
    paid = index.wait_for_invoice(request, timeout_s=0)
    assert paid and paid.id == payment.id


@pytest.mark.parametrize("reference", ["", "order"])
def test_only_a_payment_that_the_ledger_has_is_refunded(
    cluster: Cluster, index: Index, reference: str
) -> None:
    shop = SecretKey.generate()
    (coin,) = cluster.mint(payer := SecretKey.generate(), 30)
    sale, lost = (Payment.transfer([coin], [Output(shop.public, 30)], reference.encode()) for _ in range(2))
    submit(cluster, sale, payer)
    (paid,) = index.history(shop.address)
    with pytest.raises(ValueError, match="no such payment"):
        index.refund(replace(paid, id=lost.id, coins=lost.coins))
    # A payment that was lost and then accepted again has another timestamp.
    for shift_us in (-1, 0, 1):
        assert (
            index.refund(replace(paid, timestamp_us=paid.timestamp_us + shift_us), 10).outputs[0].amount == 10
        )


def test_an_index_that_began_from_an_export_never_says_unpaid(
    index: Index, monkeypatch: pytest.MonkeyPatch
) -> None:
    request, read = (
        PaymentRequest(index.ledger_id, SecretKey.generate().address, 30, "order"),
        httpx.Response.json,
    )
    monkeypatch.setattr(httpx.Response, "json", lambda response: read(response) | {"start_us": "7"})
    with pytest.raises(MaybePaidEarlier, match="timestamp 7"):
        index.wait_for_invoice(request, timeout_s=0)


def test_a_history_asks_for_the_whole_past(index: Index, monkeypatch: pytest.MonkeyPatch) -> None:
    read, starts = httpx.Response.json, []

    def note(response: httpx.Response) -> object:
        starts.append(response.url.params.get("from"))
        return read(response)

    monkeypatch.setattr(httpx.Response, "json", note)
    assert not list(index.history(SecretKey.generate().address))
    assert set(starts) == {"0"}


@pytest.mark.parametrize(
    ("result", "error"),
    [
        ({"state": "wait", "reason": "a restore", "retry_after_ms": 20}, Unavailable),
        (
            {
                "state": "refused",
                "error": {"code": "refund_unknown", "message": "a restore"},
                "payees_paid": 0,
            },
            ValueError,
        ),
    ],
)
def test_nothing_is_refunded_while_a_lost_refund_can_return_or_may_be_covered(
    cluster: Cluster, index: Index, monkeypatch: pytest.MonkeyPatch, result: object, error: type[Exception]
) -> None:
    buy(cluster, SecretKey.generate(), shop := SecretKey.generate(), 30, "order")
    (paid,) = index.history(shop.address)
    reply = httpx.Response(200, json={"results": [result]})
    monkeypatch.setattr(httpx.Client, "request", lambda *_, **__: reply)
    with (
        Index(cluster.index_url, ca=cluster.admin / "ca.pem", deadline_s=1) as hasty,
        pytest.raises(error, match="a restore"),
    ):
        hasty.refund(paid)


def test_a_captured_hold_is_refunded_only_to_a_payee_that_is_named(cluster: Cluster, index: Index) -> None:
    shop, buyer = SecretKey.generate(), SecretKey.generate()
    hold = Policy.parse(f"any(all({shop.address},before(4000000000)),all({buyer.address},after(4000000000)))")
    held = submit(cluster, Payment.transfer(cluster.mint(buyer, 45), [Output.to(hold.address, 45)]), buyer)
    with cluster.client() as client:
        capture = Payment.transfer(held.coins, [Output(shop.public, 45)])
        client.submit(capture.sign(client.ledger, shop, policies=[hold]))
    (paid,) = index.history(shop.address)
    with pytest.raises(ValueError, match="no one plain payer"):
        index.refund(paid)
    submit(cluster, index.refund(paid, to=buyer.address), shop)
    assert index.balance(buyer.address) == 45


def test_refunds_never_exceed_the_payment(cluster: Cluster, index: Index) -> None:
    shop, payer = SecretKey.generate(), SecretKey.generate()
    cluster.mint(shop, 1000)
    buy(cluster, payer, shop, 30, "order")
    # Unrelated payments of two shards may have their timestamps in either order.
    paid, minted = sorted(index.history(shop.address), key=lambda entry: entry.received)
    with pytest.raises(ValueError, match="no one plain payer"):
        index.refund(minted)

    submit(cluster, index.refund(paid, 10), shop)
    with pytest.raises(ValueError, match="20 of that payment is left"):
        index.refund(paid, 21)
    submit(cluster, index.refund(paid), shop)
    with pytest.raises(ValueError, match="^0 of that payment is left"):
        index.refund(paid)
    assert (index.balance(shop.address), index.balance(payer.address)) == (1000, 30)


@pytest.mark.parametrize("is_spent", [False, True])
def test_of_two_refunds_that_are_made_at_once_only_one_is_paid(
    cluster: Cluster, index: Index, is_spent: bool
) -> None:
    shop, payer = SecretKey.generate(), SecretKey.generate()
    sale = buy(cluster, payer, shop, 30, "order")
    (paid,) = index.history(shop.address)
    cluster.mint(shop, 1, 20, 21)
    if is_spent:
        submit(cluster, Payment.transfer(sale.coins, [Output(SecretKey.generate().public, 30)]), shop)
    first = index.refund(paid, 20)
    with ThreadPoolExecutor() as pool:
        second = pool.submit(index.refund, paid, 21)
        submit(cluster, first, shop)
        with pytest.raises(ValueError, match="^10 of that payment is left"):
            second.result()


def test_two_refunds_that_are_alike_are_two_payments(cluster: Cluster, index: Index) -> None:
    buy(cluster, SecretKey.generate(), shop := SecretKey.generate(), 30, "order")
    (paid,), expiry = index.history(shop.address), int(time.time())
    first, second = (index.refund(paid, 10, expiry=expiry) for _ in range(2))
    assert first.inputs == second.inputs and first.id != second.id


def test_a_wallets_receipt_is_not_refunded(cluster: Cluster, index: Index) -> None:
    shop = SecretKey.generate()
    invoice_key = shop.for_invoice("a")
    coins, reference = cluster.mint(invoice_key, 30), invoice_key.public.encode()
    receipt = Payment.transfer(coins, [Output(shop.public, 30)], reference)
    submit(cluster, replace(receipt, nonce=2**40), invoice_key)
    with pytest.raises(ValueError, match="no such payment from others"):
        index.refund(next(index.history(shop.address)))


def test_a_webhook_is_believed_only_as_it_was_signed(cluster: Cluster, index: Index) -> None:
    deliveries: queue.Queue[tuple[dict[str, str], bytes]] = queue.Queue()

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            deliveries.put((dict(self.headers), self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    shop = SecretKey.generate()
    coins = cluster.mint(payer := SecretKey.generate(), 50)
    with HTTPServer(("127.0.0.1", 0), Receiver) as server:
        secret = index.set_webhook(shop.address, f"http://127.0.0.1:{server.server_port}/")
        threading.Thread(target=server.handle_request, daemon=True).start()
        payment = submit(cluster, pay(coins, [Output(shop.public, 30)], change_to=payer.public), payer)
        headers, body = deliveries.get(timeout=60)

    event = verify_webhook(secret, headers, body)
    (entry,) = index.history(shop.address)
    assert (event.type, event.address, entry.id) == ("payment.received", shop.address, payment.id)
    assert event.payment == replace(entry, balance=None)
    for forged_headers, forged_body in [
        (headers, body.replace(b'"30"', b'"90"')),
        (headers | {"webhook-timestamp": "1"}, body),
        (headers | {"webhook-signature": "nonsense"}, body),
        ({}, body),
    ]:
        with pytest.raises(BadWebhook):
            verify_webhook(secret, forged_headers, forged_body)


def test_a_webhook_of_another_asset_has_its_payment() -> None:
    secret, owner = "whsec_" + "A" * 32, SecretKey.generate().address
    payment = {"id": "ab" * 32, "kind": "transfer", "timestamp_us": "1", "reference_hex": "", "asset": "EUR"}
    payment |= {"received": "30", "sent": "0", "change": "0"}
    data = {"owner": owner, "asset_payment": payment | {"counterparties": [], "coins": []}}
    body, now = json.dumps({"type": "asset.received", "data": data}), datetime.now(UTC)
    headers = {"webhook-id": "1", "webhook-timestamp": str(int(now.timestamp()))}
    headers["webhook-signature"] = Webhook(secret).sign("1", now, body)
    paid = verify_webhook(secret, headers, body.encode()).payment
    assert paid is not None and (paid.received, paid.asset) == (30, "EUR")


def test_webhooks_are_listed_and_deleted(cluster: Cluster, index: Index) -> None:
    # The owner is never paid, so nothing is sent there.
    address, urls = SecretKey.generate().address, [f"{cluster.index_url}/{name}" for name in ("gone", "kept")]
    for url in urls:
        index.set_webhook(address, url)
    gone, kept = sorted(index.webhooks(address), key=lambda it: it.url)
    assert [gone.url, kept.url] == urls
    with pytest.raises(ValueError, match="webhook's ID"):
        index.delete_webhook(address, gone.url)
    for _ in range(2):
        index.delete_webhook(address, gone.id)
    assert index.webhooks(address) == [kept]


def test_late_copies_of_changes_to_webhooks_are_refused(
    cluster: Cluster, index: Index, monkeypatch: pytest.MonkeyPatch
) -> None:
    address, send, copies = SecretKey.generate().address, httpx.Client.send, []

    def keep(client: httpx.Client, request: httpx.Request, **_: object) -> httpx.Response:
        copies.append((client, request))
        return send(client, request)

    monkeypatch.setattr(httpx.Client, "send", keep)
    index.set_webhook(address, cluster.index_url)
    index.delete_webhook(address, index.webhooks(address)[0].id)
    index.set_webhook(address, cluster.index_url)
    assert {send(client, it).status_code for client, it in copies if it.method != "GET"} == {409}


def test_the_wallet_waits_lists_and_refunds(cluster: Cluster, index: Index, tmp_path: Path) -> None:
    def wallet(*words: str, folder: str = "shop", succeeds: bool = True) -> str:
        flags = ["--endpoints", cluster.endpoints[0], "--index", cluster.index_url, "--deadline", "60"]
        flags += ["--ca", str(cluster.admin / "ca.pem"), "--token", cluster.admin_token, "--wallet", folder]
        run = subprocess.run(
            [BINARY, "wallet", *words, *flags], cwd=tmp_path, capture_output=True, check=False
        )
        assert (run.returncode == 0) == succeeds, run
        return (run.stdout if succeeds else run.stderr).decode()

    wallet("new")
    shutil.copytree(tmp_path / "shop", tmp_path / "backup")
    shop, payer = SecretKey.load(tmp_path / "shop/key"), SecretKey.generate()
    invoice = "wait", "--invoice", "a & b", "--due", "30"
    short = buy(cluster, payer, shop, 29, "a & b")
    assert index.balance(shop.address) == 29
    assert "not paid, so far" in wallet(*invoice, "--timeout", "1", succeeds=False)
    payment = buy(cluster, payer, shop, 30, "a & b")
    assert str(payment.coins[0].id) in wallet(*invoice)

    refund = json.loads(wallet("refund", payment.id, "10", "--json"))["id"]
    assert "20 of that payment is left" in wallet("refund", payment.id, "21", folder="backup", succeeds=False)
    assert "from others to this wallet" in wallet("refund", refund, succeeds=False)
    (paid,) = (entry for entry in index.history(shop.address) if entry.id == payment.id)
    assert index.refund(paid).outputs[0] == Output(payer.public, 20)
    entries = json.loads(wallet("statement", "--json", folder="backup"))["payments"]
    assert [(it["id"], it["balance"]) for it in entries] == [
        (short.id, "29"),
        (payment.id, "59"),
        (refund, "49"),
    ]

    mints = [Payment.mint([Output(shop.public, 1)]) for _ in range(1000)]
    with cluster.client() as client:
        assert not any(client.submit_all(mint.sign(client.ledger, cluster.issuer) for mint in mints))
    lines = wallet("statement").splitlines()
    assert len(lines) == 1003 and lines[-1].endswith("+1  balance 1049")

    rival = index.refund(paid, 20)
    wallet("refund", payment.id, "1")
    with pytest.raises(Rejected):
        submit(cluster, rival, shop)


def test_what_goes_wrong_is_named(cluster: Cluster, index: Index) -> None:
    address = SecretKey.generate().address
    with pytest.raises(ValueError, match="mistyped"):
        index.balance(address[:-1])
    with pytest.raises(RequestError):
        index.balance(address, at="yesterday")
    with pytest.raises(Denied):
        Index(cluster.index_url, token="guess", ca=cluster.admin / "ca.pem").balance(address)
    with pytest.raises(Unavailable):
        Index("http://127.0.0.1:1", deadline_s=0.2).balance(address)
