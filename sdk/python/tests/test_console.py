"""The web console, in a real browser and against real nodes."""

import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest
from conftest import BINARY, Cluster, up
from playwright.sync_api import Page, expect, sync_playwright

from tollgate import Index, Output, Payment, SecretKey, pay

ALICE = SecretKey.generate()
BROWSERS = [os.environ.get("CHROME", "chromium"), "chromium-browser", "google-chrome"]

expect.set_options(timeout=60_000)


@pytest.fixture
def page() -> Iterator[Page]:
    """It must raise no error, and ask for nothing that its content security policy forbids."""
    chromium = next(filter(None, map(shutil.which, BROWSERS)), None)
    assert chromium, "install Chromium or Chrome, or name it in CHROME"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(ignore_https_errors=True, viewport={"width": 1440, "height": 900})
        page.set_default_timeout(60_000)
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda line: errors.append(line.text) if "Security Policy" in line.text else None)
        yield page
        assert errors == []


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def open_as_admin(page: Page, cluster: Cluster) -> None:
    page.goto(cluster.endpoints[0])
    sign_in(page, cluster.admin_token)
    expect(page.locator("#figures")).to_contain_text("Nodes up")


def test_only_an_admin_or_a_viewer_gets_in(page: Page, cluster: Cluster) -> None:
    page.goto(cluster.endpoints[0])
    for token, refusal in [
        ("guess", "does not know the credential"),
        (cluster.token, "with the `view` scope"),
    ]:
        sign_in(page, token)
        expect(page.get_by_role("alert")).to_contain_text(refusal)
        expect(page.locator("main")).to_be_hidden()

    issue = [BINARY, "credential", "issue", "wall", "--scope", "view", "--endpoints", cluster.endpoints[0]]
    issue += ["--ca", cluster.admin / "ca.pem", "--token-file", cluster.admin / "admin.token"]
    sign_in(page, subprocess.check_output(list(map(str, issue)), text=True))
    expect(page.locator("#throughput svg")).to_be_visible()
    page.reload()
    expect(page.locator("#figures")).to_contain_text("3 / 3")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()


def test_payments_at_another_node_show_up(page: Page, cluster: Cluster) -> None:
    open_as_admin(page, cluster)
    client, figures = cluster.client(cluster.endpoints[2:]), page.locator("#figures .value")
    for _ in range(300):
        mints = [Payment.mint([Output(ALICE.public, 1)]) for _ in range(50)]
        client.submit_all(mint.sign(client.ledger, cluster.issuer) for mint in mints)
        accepted, p99, *_ = figures.all_inner_texts()
        if accepted != "0" and p99.endswith(" ms"):
            expect(page.locator("#latency svg")).to_contain_text(" ms")
            return
        page.wait_for_timeout(200)
    pytest.fail("the console shows no traffic")


def test_looking_up(page: Page, cluster: Cluster) -> None:
    client = cluster.client()
    (coin,) = cluster.mint(ALICE, 2**64 - 1)
    payment = Payment.transfer([coin], [Output(ALICE.public, coin.amount)])
    client.submit(payment.sign(client.ledger, ALICE))
    open_as_admin(page, cluster)
    for sought, shown in [
        (payment.id, "statusaccepted"),
        (coin.id, "statusspent or missing"),
        (payment.coins[0].id, "statusunspent"),
        (f"{coin.id} {coin.owner} {coin.amount}", "statusspent or missing"),
        (
            f"{payment.coins[0].id} {coin.owner} {coin.amount}",
            "statusunspentamount18,446,744,073,709,551,615",
        ),
        ("ab" * 32, "not found"),
        (ALICE.address[:-1], "mistyped"),
        ("<b>nonsense", "64 hex digits"),
    ]:
        page.get_by_label("Address, payment or coin ID").fill(str(sought))
        page.keyboard.press("Enter")
        expect(page.locator("#found")).to_contain_text(shown)


def test_an_address_links_to_its_payments_and_those_to_their_coins(page: Page, cluster: Cluster) -> None:
    client, payer, shop = cluster.client(), SecretKey.generate(), SecretKey.generate()
    (coin,) = cluster.mint(payer, 2**63 + 1)
    payment = pay([coin], [Output(shop.public, 1250)], change_to=payer.public, reference="<b>é".encode())
    client.submit(payment.sign(client.ledger, payer))
    with Index(cluster.index_url, token=cluster.admin_token, ca=cluster.admin / "ca.pem") as index:
        assert index.balance(shop.address) == 1250
    open_as_admin(page, cluster)
    found = page.locator("#found")
    page.get_by_label("Address, payment or coin ID").fill(shop.address)
    page.keyboard.press("Enter")
    expect(found).to_contain_text("balance1,250, in 1 coin")
    expect(found.locator(".payments")).to_contain_text("+1,250<b>é")

    found.get_by_role("link", name=payment.id).click()
    expect(found).to_contain_text("reference<b>é")
    expect(found.locator(".inputs")).to_contain_text(f"{coin.id}{coin.amount:,}")
    expect(found.locator(".outputs tr")).to_have_count(2)
    found.get_by_role("link", name=str(coin.id)).click()
    expect(found).to_contain_text("spent or missing")
    found.get_by_role("link", name=coin.id.payment).click()
    expect(found).to_contain_text("kindmint")
    found.get_by_title(payer.public).click()
    expect(found).to_contain_text(f"{payer.address}balance{coin.amount - 1250:,}")


def register(cluster: Cluster, code: str) -> None:
    """The ledger's issuer mints it too."""
    owner, environment = cluster.issuer.address, {"TOLLGATE_ENDPOINTS": ",".join(cluster.endpoints)}
    for words in [
        f"register {code} --decimals 2 --issuer {owner} --recovery {owner} --out it.json",
        f"sign it.json --key {cluster.admin / 'issuer.key'}",
        "submit it.json",
    ]:
        subprocess.run([BINARY, "proposal", *words.split()], cwd=cluster.folder, env=environment, check=True)


def test_every_amount_is_shown_in_its_own_asset(page: Page) -> None:
    with up() as cluster, cluster.client() as client:
        register(cluster, "EUR")
        bob = SecretKey.generate()
        (own,), mint = cluster.mint(bob, 5400), Payment.mint([Output(ALICE.public, 8000, "EUR")])
        client.submit(mint.sign(client.ledger, cluster.issuer))
        outputs = [
            Output(bob.public, 5000, "EUR"),
            Output(ALICE.public, 5400),
            Output(ALICE.public, 3000, "EUR"),
        ]
        exchange = Payment.transfer([*mint.coins, own], outputs)
        client.submit(exchange.sign(client.ledger, ALICE, bob))
        with Index(cluster.index_url) as index:
            assert index.balance(bob.address, asset="EUR") == 5000
        page.goto(cluster.endpoints[0])
        found, euros = page.locator("#found"), exchange.coins[0]

        def look_up(sought: object, *shown: str) -> None:
            page.get_by_label("Address, payment or coin ID").fill(str(sought))
            page.keyboard.press("Enter")
            for text in shown:
                expect(found).to_contain_text(text)

        look_up(exchange.id, f"{mint.coins[0].id}8,000 EUR", f"{own.id}5,400{bob.public[:16]}", "3,000 EUR")
        found.get_by_role("link", name=str(euros.id)).click()
        expect(found).to_contain_text("statusunspentamount5,000 EUR")
        look_up(f"{euros.id} {euros.owner} 5001", "statusspent or missing")
        look_up(f"{euros.id} {euros.owner} 5000", "statusunspentamount5,000 EUR")
        look_up(mint.coins[0].id, "statusspent or missing")
        look_up(exchange.coins[2].id, "statusunspentamount3,000 EUR")
        look_up(ALICE.address, "in the founding asset5,400, in 1 coin", "in EUR3,000 EUR, in 1 coin")
        expect(found.locator(".payments").last).to_contain_text(re.compile(r"-5,000 EUR.*\+8,000 EUR"))
        look_up(SecretKey.generate().address, "balance0, in 0 coinslatest paymentsnone")

        page.get_by_role("button", name="Money supply").click()
        expect(found).to_contain_text("the founding asset5,400 in circulation")
        expect(found).to_contain_text("EUR8,000 EUR in circulation")


def test_the_header_says_whether_the_index_is_current(page: Page, cluster: Cluster) -> None:
    open_as_admin(page, cluster)
    expect(page.locator("#index")).to_have_text("Index: current")
    old = {"complete_until": "2020-01-01T00:00:00Z", "complete_until_us": "1577836800000000"}
    page.route("**/v1/index", lambda it: it.fulfill(json=old, headers={"Access-Control-Allow-Origin": "*"}))
    expect(page.locator("#index")).to_have_text("Index: behind")
    page.route("**/v1/index", lambda it: it.abort())
    expect(page.locator("#index")).to_have_text("Index: unavailable")


def test_the_money_supply_and_the_archives_health(page: Page) -> None:
    with up() as cluster, cluster.client() as client:
        coins = cluster.mint(ALICE, 2**64 - 1) + cluster.mint(ALICE, 700, 5)
        client.submit(Payment.redeem(coins[2:]).sign(client.ledger, ALICE, cluster.issuer))
        page.goto(cluster.endpoints[0])
        page.get_by_role("button", name="Money supply").click()
        expect(page.locator("#found")).to_contain_text(
            f"circulation{2**64 + 699:,}minted{2**64 + 704:,}redeemed5"
        )
        expect(page.locator("#archive")).to_have_text("Archive: healthy")

        for store in (cluster.folder / "tollgate-data").glob("archive*"):
            store.rename(store.with_name(f"gone-{store.name}"))
        expect(page.locator("#archive")).to_have_text(re.compile("Archive: (unusable|damaged)"))


def test_an_open_cluster_needs_no_token_and_shows_what_fails(page: Page) -> None:
    with up() as cluster:
        page.goto(cluster.endpoints[0])
        expect(page.get_by_role("status")).to_have_text("No alarms")
        expect(page.locator("#nodes h3")).to_have_count(3)

        os.kill(cluster.pids[2], signal.SIGKILL)
        expect(page.locator("#alarms")).to_contain_text(re.compile("node-3 .* has been silent"))
        expect(page.locator("#nodes .cell.down")).to_contain_text("node-3")
        os.kill(cluster.pids[0], signal.SIGKILL)
        expect(page.locator("#trouble")).to_contain_text("any other node serves this console")


def test_a_node_explains_what_has_stopped_the_directory(page: Page) -> None:
    with up() as cluster:
        for pid in cluster.pids[1:]:
            os.kill(pid, signal.SIGKILL)
        page.goto(cluster.endpoints[0])
        expect(page.locator("#trouble")).to_contain_text("1 of 3 nodes and 3 of 3 witnesses answer node-1")
        expect(page.locator("#alarms")).to_contain_text("node-3 in zone zone-3 does not answer node-1")


def test_witnesses_show_until_too_few_are_left(page: Page) -> None:
    with up() as cluster:
        page.goto(cluster.endpoints[0])
        expect(page.locator("#witnesses .cell")).to_have_count(3)
        page.locator("#shards .cell").first.hover()
        expect(page.locator("#witnesses .related")).to_have_count(3)

        os.kill(cluster.witness_pids[2], signal.SIGKILL)
        expect(page.locator("#witnesses .cell.down")).to_contain_text("witness-3")
        expect(page.locator("#alarms")).to_contain_text("witness-3, a witness in zone zone-3, is down")
        os.kill(cluster.witness_pids[0], signal.SIGKILL)
        expect(page.locator("#alarms .grave").first).to_contain_text("trio 1 has no quorum")


def a_thousand_nodes(status: Any) -> Any:
    """A real status, multiplied. Ten nodes are down, three shards have no leader, and forty are moving."""
    nodes = [
        status["nodes"][n % 3] | {"id": n + 1, "name": f"node-{n + 1}", "up": n >= 10} for n in range(1000)
    ]
    shards = [
        status["shards"][0]
        | {
            "group": n,
            "range": {"first": n << 20, "last": (n + 1 << 20) - 1},
            "voters": [n % 333 * 3 + k for k in (1, 2, 3)],
            "leader": None if n % 1500 == 7 else n % 333 * 3 + 1,
            "load": 900 if n % 400 == 9 else 150 + n * 37 % 100,
        }
        for n in range(4096)
    ]
    moves = [
        {"group": n * 100, "from": 11, "to": 1000, "copied_bytes": n, "total_bytes": 40} for n in range(40)
    ]
    alarms = [{"kind": "under_replicated", "message": f"shard {n << 20:08x} is short"} for n in range(500)]
    witnesses = [status["witnesses"][n % 3] | {"id": n + 1, "trio": n // 3 + 1} for n in range(144)]
    parts = {"nodes": nodes, "witnesses": witnesses, "shards": shards}
    return status | parts | {"moves": moves, "alarms": alarms}


def test_a_thousand_nodes_stay_readable(page: Page, cluster: Cluster) -> None:
    with page.expect_response(lambda it: it.url.endswith("/status") and it.ok) as real:
        open_as_admin(page, cluster)
    status = a_thousand_nodes(real.value.json())
    page.route("**/v1/admin/status", lambda route: route.fulfill(json=status))

    nodes, shards = page.locator("#nodes"), page.locator("#shards")
    for cells, count in [
        (nodes.locator(".cell"), 1000),
        (nodes.locator(".cell.down"), 10),
        (page.locator("#witnesses .cell"), 144),
        (shards.locator(".cell"), 4096),
        (shards.locator(".cell.down"), 3),
        (shards.locator(".cell.moving"), 40),
    ]:
        expect(cells).to_have_count(count)
    expect(page.locator("#alarms")).to_contain_text("and 497 more")
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    assert page.evaluate("document.documentElement.scrollHeight <= 2 * innerHeight")
    assert shards.locator(".cell").first.evaluate("cell => cell.offsetWidth") >= 10

    shards.locator(".cell.moving").nth(1).hover()
    expect(page.get_by_role("tooltip")).to_contain_text(re.compile("06400000.*node-11 → node-1000"))
    expect(nodes.locator(".related")).to_have_count(3)
