"""Reading the feed from a real cluster."""

import os
import signal
import time
from types import SimpleNamespace

import pytest
from conftest import Cluster

from tollgate import Denied, SecretKey
from tollgate.feed import Accepted, FeedReader


def reader(cluster: Cluster, token: str, owner: SecretKey, cursor: bytes | None = None) -> FeedReader:
    ca = cluster.admin / "ca.pem"
    return FeedReader(cluster.endpoints, token=token, ca=ca, owners=[owner.public], cursor=cursor)


def read_to_now(feed: FeedReader) -> list[Accepted]:
    now, read = time.time(), []
    for payments in feed:
        read += payments
        if feed.complete_until >= now * 1e6:
            break
        assert time.time() < now + 90, feed.trouble
    return read


def test_a_cursor_resumes_with_no_gap_and_no_copy_while_a_node_hangs(cluster: Cluster) -> None:
    shop, token = SecretKey.generate(), (cluster.admin / "admin.token").read_text().strip()
    cluster.mint(SecretKey.generate(), 1)
    first = {cluster.mint(shop, amount)[0] for amount in range(1, 6)}
    feed = reader(cluster, token, shop)
    assert sorted((p.signed.payment.coins[0] for p in read_to_now(feed)), key=str) == sorted(first, key=str)

    (later,) = cluster.mint(shop, 7)
    resumed = reader(cluster, token, shop, feed.cursor)
    hanging = cluster.pids[cluster.endpoints.index(resumed._endpoints[0])]
    os.kill(hanging, signal.SIGSTOP)
    try:
        (payment,) = read_to_now(resumed)
    finally:
        os.kill(hanging, signal.SIGCONT)
    assert payment.signed.payment.coins == (later,)
    assert payment.id == payment.signed.id
    assert feed.complete_until < payment.timestamp <= resumed.complete_until


def test_a_token_without_the_scope_is_refused(cluster: Cluster) -> None:
    with pytest.raises(Denied, match="feed"):
        read_to_now(reader(cluster, cluster.token, SecretKey.generate()))


def test_a_stored_cursor_that_is_cut_short_anywhere_is_refused(cluster: Cluster) -> None:
    shop, token = SecretKey.generate(), (cluster.admin / "admin.token").read_text().strip()
    feed = reader(cluster, token, shop)
    read_to_now(feed)
    for length in range(len(feed.cursor)):
        with pytest.raises(ValueError, match="cursor"):
            reader(cluster, token, shop, feed.cursor[:length])


def test_since_now_gives_every_later_payment_to_a_reader_whose_clock_is_ahead(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    ahead = SimpleNamespace(time_ns=lambda: time.time_ns() + 3600 * 10**9, sleep=time.sleep)
    monkeypatch.setattr("tollgate.feed.time", ahead)
    shop, token = SecretKey.generate(), (cluster.admin / "admin.token").read_text().strip()
    feed = FeedReader(
        cluster.endpoints, token=token, ca=cluster.admin / "ca.pem", owners=[shop.public], since="now"
    )
    read_to_now(feed)
    later = cluster.mint(shop, 7)
    assert [it.signed.payment.coins for it in read_to_now(reader(cluster, token, shop, feed.cursor))] == [
        later
    ]
