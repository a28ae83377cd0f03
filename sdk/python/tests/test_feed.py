"""Reading the feed from a real cluster."""

import os
import signal
import socket
import time
from itertools import islice
from types import SimpleNamespace

import pytest
from conftest import Cluster, up

from tollgate import Denied, RequestError, SecretKey
from tollgate.feed import Accepted, FeedReader
from tollgate.v1 import feed_pb2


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


def test_a_stored_cursor_names_the_epoch_that_issued_it() -> None:
    feed, place = FeedReader("http://127.0.0.1:1"), feed_pb2.FeedPlace(range={"last": 0xFFFF_FFFF})
    feed._apply(feed_pb2.FeedBatch(ledger=bytes(16), after=[place], issued_in=2))
    resumed = FeedReader("http://127.0.0.1:1", cursor=feed.cursor)
    assert feed_pb2.FeedCursor.FromString(resumed.cursor).issued_in == 2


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


def test_a_reader_takes_the_settings_that_a_client_takes(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    shop, token_file = SecretKey.generate(), cluster.admin / "admin.token"
    coins = cluster.mint(shop, 7)
    monkeypatch.setenv("TOLLGATE_CA", str(cluster.admin / "ca.pem"))
    given = FeedReader(cluster.endpoints[0], token=token_file.read_text() + "\r\n", owners=[shop.address])
    monkeypatch.setenv("TOLLGATE_ENDPOINTS", ", ".join(f"{url}/#east" for url in cluster.endpoints))
    monkeypatch.setenv("TOLLGATE_TOKEN_FILE", str(token_file))
    for feed in (given, FeedReader(owners=[shop.public])):
        assert next(it for batch in islice(feed, 200) for it in batch).signed.payment.coins == coins


def test_settings_that_cannot_work_are_an_error(cluster: Cluster) -> None:
    with pytest.raises(ValueError, match="visible ASCII"):
        FeedReader(cluster.endpoints, token="two\nlines")
    with pytest.raises(ValueError, match="no PEM certificate"):
        FeedReader(cluster.endpoints, ca=cluster.admin / "admin.token")
    with up() as plain:
        for endpoints, cause in (
            (cluster.endpoints, "certificate"),
            ([url.replace("https", "http") for url in cluster.endpoints], "write https://"),
            ([url.replace("http", "https") for url in plain.endpoints], "write http://"),
        ):
            with pytest.raises(RequestError, match=cause):
                read_to_now(FeedReader(endpoints))
        plain.mint(SecretKey.generate(), 1)
        assert any(islice(FeedReader([*cluster.endpoints, plain.endpoints[0]]), 200))


def test_an_outage_is_logged_once_and_waited_out(caplog: pytest.LogCaptureFixture) -> None:
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        assert list(islice(FeedReader(f"http://127.0.0.1:{closed.getsockname()[1]}"), 4)) == [[]] * 4
    assert caplog.text.count("no endpoint gives the feed") == 1
