"""A client's clock after a sleep and after a restore, against a made-up node."""

import json
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from types import SimpleNamespace

import pytest

from tollgate import Client, MaybeLost, Output, Payment, SecretKey, SignedPayment
from tollgate._clock import Clock

ISSUER = SecretKey.generate()


class RestoredNode(BaseHTTPRequestHandler):
    """Its clock is ten minutes slow, and it rejects every payment as `maybe_lost`."""

    def do_GET(self) -> None:
        asked = self.path.rpartition("/")[2]
        if asked == "ledger":
            self.reply({"id": "00" * 16, "issuer": ISSUER.public, "time": int(time.time()) - 600})
        else:
            self.reply({"id": asked, "status": "maybe_lost", "for_good": int(asked[56:], 16) < time.time()})

    def do_POST(self) -> None:
        batch = json.loads(self.rfile.read(int(self.headers["content-length"])))["payments"]
        ids = [SignedPayment.decode(bytes.fromhex(it["encoded"])).id for it in batch]
        error = {"code": "maybe_lost", "message": "lost", "retry": False}
        self.reply({"outcomes": [{"id": it, "status": "rejected", "error": error} for it in ids]})

    def reply(self, body: object) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@pytest.fixture
def restored() -> Iterator[Client]:
    with ThreadingHTTPServer(("127.0.0.1", 0), RestoredNode) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        with Client([f"http://127.0.0.1:{server.server_port}"]) as client:
            yield client
        server.shutdown()


def test_a_dead_shard_does_not_hold_up_an_expiry(restored: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    answer = RestoredNode.do_GET
    monkeypatch.setattr(
        RestoredNode, "do_GET", lambda it: answer(it) if "ledger" in it.path else it.send_error(503)
    )
    began = time.monotonic()
    restored.expiry()
    assert time.monotonic() - began < 25


def test_a_restored_ledger_decides_between_two_clocks(restored: Client) -> None:
    assert restored.expiry(0) == pytest.approx(time.time(), abs=60)


def test_a_lost_payment_shows_the_ledgers_time_unless_it_is_covered(
    restored: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow = SimpleNamespace(time=lambda: time.time() - 600, monotonic=time.monotonic)
    monkeypatch.setattr("tollgate._clock.time", slow)
    for lifetime_s, behind_s in [(3600, 600), (590, 0)]:
        mint = Payment.mint([Output(ISSUER.public, 1)], expiry=restored.expiry(lifetime_s))
        assert isinstance(restored.submit_all([mint.sign(restored.ledger, ISSUER)])[0], MaybeLost)
        assert restored.expiry(0) == pytest.approx(time.time() - behind_s, abs=60)


def test_a_sleep_of_this_machine_costs_no_payment(monkeypatch: pytest.MonkeyPatch) -> None:
    true_s = 1_900_000_000
    monkeypatch.setattr("tollgate._clock.time", SimpleNamespace(time=lambda: true_s, monotonic=lambda: 0))
    clock = Clock(lambda: true_s, lambda _: False)
    clock.now()
    true_s += 3600
    assert clock.now() == true_s
