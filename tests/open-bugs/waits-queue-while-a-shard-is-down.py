# Takes about 60 s.
# May not show: it depends on timing.
"""balances.md: with `wait_for`, a request "waits for 10 s, or for `timeout_s` up to 60". Two of six nodes are killed, so some shards have no
majority. Six requests for a balance then ask `wait_for=now&timeout_s=1`. In the control only one node is killed."""

from concurrent.futures import ThreadPoolExecutor

from labs.wallets import *

c = Cluster(nodes=6).init().start()
c.index()
owner = new_key().address
shard = c.call(0, "/v1/admin/status")[1]["shards"][0]
say(shard)
c.kill(*["m0", "m1"][: 1 if CONTROL else 2])
time.sleep(5)


def ask(_):
    began = time.time()
    status, reply = c.call(INDEX, f"/v1/owners/{owner}/balance?wait_for=now&timeout_s=1", timeout=90)
    say(status, reply.get("code", "a balance"), f"after {time.time() - began:.1f} s")
    return time.time() - began


verdict(
    max(ThreadPoolExecutor(6).map(ask, range(6))) > 20,
    "requests that may wait for 1 s are held one after another, for 8 s each",
)
