# Takes about 115 s.
# May not show: it depends on timing.
"""A merchant sweeps with the SDK's `client.sweep`, at a steady 1,500 links a second. Nothing fails.

After about a minute the planner takes the chain's slot for hot, and cuts it. The links then hop between shards, and each hop waits
for two rounds of Raft. `control` turns `balancing` off, so that nothing is cut.
"""

from tollgate import Client, Coin, CoinId, SecretKey

from labs.load import *

RATE, SECONDS = 1500, 100
c = Cluster(nodes=6, cluster="balancing=false" * CONTROL)
seed = os.urandom(32)
key, owner = SecretKey(seed), new_key(seed)
mints = [make([], [(owner, 5)] * 2000) for _ in range(RATE * SECONDS // 2000 + 2)]
coins = [Coin(CoinId(p.hex(), i), o.hex(), a) for p, i, o, a in c.accept(mints)]
client = Client([f"http://127.0.0.1:{7400 + n}" for n in range(c.n)])
head, done, began = coins.pop(), [], now()
slot = int(head.id.payment[:4], 16)


def receipts():
    for n, coin in enumerate(coins):
        if now() > began + SECONDS:
            return
        time.sleep(max(0, began + n / RATE - now()))
        yield coin


def sweep():
    for _ in client.sweep(head, receipts(), key, expiry=client.expiry()):
        done.append(now())


def cuts():
    firsts = [s["range"]["first"] for s in c.survey()["shards"]]
    return sum(f >> 16 == slot and f & 0xFFFF > 0 for f in firsts)


sweeper, rates = thread(sweep), []
for n in range(1, SECONDS // 10 + 1):
    time.sleep(max(0, began + 10 * n - now()))
    rates.append(sum(began + 10 * (n - 1) <= t < began + 10 * n for t in list(done)) // 10)
    say(f"{rates[-1]} links a second; the chain's slot is in {cuts() + 1} shards")
if min(rates[1:3]) < RATE * 0.8 or c.dead():
    say("inconclusive: the chain was slow from the start", c.dead())
    end(2)
verdict(
    cuts() and max(rates[-2:]) < RATE / 2,
    f"the planner cut the chain's slot, and the chain fell from {rates[2]} to {rates[-1]} links a second",
)
