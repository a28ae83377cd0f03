# Takes about 50 s.
# May not show: it depends on timing.
"""Payments that need only other shards go on. Two of six nodes are killed, so some shards have no majority. One program submits
100 payments of those shards, one by each call, and then a payment of a sound shard. In the control it submits 50, and not 100."""

from labs.sdks import *
from labs.wallets import *

CHOSEN = ["typescript"]
from tollgate import Client, Output, Payment

c = Cluster(nodes=6).init().start()
payer, client, ledger = new_key(), Client(), Client().ledger
mints = [mint([(payer.address, 5)] * 404) for _ in range(24)]
sdks = {
    name: Sdk(name, TOLLGATE_ENDPOINTS=",".join(map(c.url, range(3))), TOLLGATE_INDEX=INDEX)
    for name in CHOSEN
}
c.kill("m4", "m5")
time.sleep(6)
by_status = {c.call(0, f"/v1/coins/{it[0].id}?owner={payer.public}&amount=5")[0]: list(it) for it in mints}
if by_status.keys() != {200, 503}:
    say("cannot tell: the shards answer", list(by_status))
    sys.exit(2)


def payment(status):
    return Payment.transfer(
        [by_status[status].pop()], [Output(payer.public, 5)], expiry=client.expiry(), nonce=0
    ).sign(ledger, payer)


if any(sdk.submit([payment(200)]).result(40).get("ids") != [""] for sdk in sdks.values()):
    sys.exit(2)
for sdk in sdks.values():
    for _ in range(50 if CONTROL else 100):
        sdk.submit([payment(503)])
time.sleep(3)
calls = {name: sdk.submit([payment(200)]) for name, sdk in sdks.items()}
answers = {name: it.result(60) for name, it in calls.items()}
for name, it in answers.items():
    say(f"{name}: the sound shard's payment took {it['s']} s:", it["ids"][0] or "accepted")
late = [name for name, it in answers.items() if it["s"] > 10 or it["ids"] != [""]]
verdict(late, "payments of a dead shard stall those of a sound one " + ", ".join(late))
