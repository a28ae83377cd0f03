"""The rules for clients: balancing, windows, the budget of retries, and failover."""

import socket
import time
from contextlib import ExitStack
from functools import partial
from typing import Any

from test_outcomes import ID, gateway_url

from tollgate import Client, Status
from tollgate._balancer import Balancer, spread

NOT_FOUND = 200, {"id": ID, "status": "not_found"}


def take_all(balancer: Balancer, is_retry: bool = False) -> list[str]:
    """The endpoints of as many requests as may be sent now."""
    return [peer.url for peer, _ in iter(lambda: balancer.take(is_retry, deadline=0), None)]


def test_the_first_three_endpoints_are_in_three_zones() -> None:
    order = spread([f"http://node{n}#{n // 5}" for n in range(15)])
    assert len(order) == 15 and sorted(url[-1] for url in order[:3]) == ["0", "1", "2"]


def test_requests_spread_over_a_few_endpoints_until_their_windows_are_full() -> None:
    taken = take_all(Balancer(["a", "b", "c"], links=2))
    assert taken[:4] == ["a", "b", "a", "b"] and "c" not in taken


def test_retries_stop_at_their_budget_and_new_requests_do_not() -> None:
    balancer = Balancer(["a", "b", "c"], links=3)
    assert len(take_all(balancer, is_retry=True)) < 100
    assert take_all(balancer)


def test_a_node_that_refuses_at_once_gets_little_and_its_delay_does_not_apply_to_others() -> None:
    refusals = []

    def refuse(_: Any) -> tuple[int, Any]:
        refusals.append(time.monotonic())
        delay = {"retry": True, "retry_after_ms": 60_000, "retry_elsewhere": True}
        return 503, {"code": "overloaded", "message": "", **delay}

    with gateway_url(refuse) as full, gateway_url(lambda _: NOT_FOUND) as healthy:
        began = time.monotonic()
        with Client([full, healthy], token="") as client:
            assert {client.status(ID) for _ in range(100)} == {Status.NOT_FOUND}
        assert len(refusals) <= 1 + 2 * (time.monotonic() - began)


def test_an_endpoint_that_is_silent_is_left_before_patience_runs_out() -> None:
    with socket.create_server(("127.0.0.1", 0)) as frozen, gateway_url(lambda _: NOT_FOUND) as healthy:
        endpoints = [f"http://127.0.0.1:{frozen.getsockname()[1]}", healthy]
        with Client(endpoints, token="", deadline_s=30, patience_s=600, in_order=True) as client:
            assert client.status(ID) == Status.NOT_FOUND


def test_a_distant_cluster_is_not_taken_for_a_row_of_dead_endpoints() -> None:
    tried = set()

    def answer_late(number: int, _: Any) -> tuple[int, Any]:
        tried.add(number)
        time.sleep(0.6)
        return NOT_FOUND

    with ExitStack() as stack:
        urls = [stack.enter_context(gateway_url(partial(answer_late, n))) for n in range(30)]
        with Client(urls, token="", deadline_s=60, patience_s=30) as client:
            assert client.status(ID) == Status.NOT_FOUND
    assert len(tried) < 10
