"""Which endpoint a request goes to."""

import os
import signal
from typing import Any

from conftest import up

from tollgate import Client, Output, Payment, SecretKey
from tollgate._router import Router

LOW, MIDDLE, HIGH = ("00" * 32, "80" + "00" * 31, "ff" * 32)


def leaders(_: str) -> Any:
    urls = {0: "b", 0x80000000: "c", 0x80000001: "a stranger"}
    return {"ranges": [{"first_prefix": first, "url": url} for first, url in urls.items()]}


def test_a_request_goes_to_its_leader_if_that_was_given_and_has_not_failed() -> None:
    router = Router(["a", "b", "c"], leaders)
    assert [router.route(about) for about in (LOW, MIDDLE, HIGH, None)] == ["b", "c", "a", "a"]
    router.blame("b")
    assert [router.route(about) for about in (LOW, MIDDLE)] == ["a", "c"]


def test_a_client_that_routes_to_homes_outlives_a_leader() -> None:
    owner = SecretKey.generate()
    with up() as cluster, Client(cluster.endpoints, deadline_s=60, to_home=True) as client:
        for count in range(40):
            if count == 20:
                assert client._transport._router._ranges
                os.kill(cluster.pids[0], signal.SIGKILL)
            mint = Payment.mint([Output(owner.public, 1)])
            client.submit(mint.sign(client.ledger, cluster.issuer))
            assert client.coin(mint.coins[0]) == mint.coins[0]
