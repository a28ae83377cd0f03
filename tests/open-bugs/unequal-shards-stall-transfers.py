# Takes about 110 s.
# May not show: it depends on timing.
"""One shop's coins make the ledger split a small range of IDs many times, so the shards are unequal. Wallets then make about 100
transfers a second. The settings only make the ledger small. `control`: the shop has few coins, and no shard is split."""

import random

from labs.services import *

c = Cluster(cluster="split_coins = 2000\nreplicas_per_node = 2").init().start()
index = Server().start()
shop, wallets = SecretKey.generate(), [SecretKey.generate() for _ in range(64)]
coin = c.mint((shop, 10**6)).payment.coins[0]
for _ in range(0 if CONTROL else 60):
    outputs = [Output.to(shop.address, coin.amount - 500)] + [Output.to(shop.address, 1)] * 500
    coin = c.send(
        dataclasses.replace(Payment.transfer([coin], outputs), placement=Placement.FOLLOW), shop
    ).payment.coins[0]


def shares():
    return [
        (it["range"]["last"] - it["range"]["first"] + 1) / 2**32
        for it in c.call(0, "/v1/admin/status")[1]["shards"]
    ]


need(lambda: CONTROL or len(shares()) > 12, 60, "splits")
c.mint(*[(it, 10**6) for it in wallets])
time.sleep(10)
index.balance(shop)
say(len(shares()), f"shards, of which the largest has {max(shares()):.0%} of the IDs")
transfers, ends, end = index.transfers(), [], time.time() + 80


def pay(wallet):
    while time.time() < end:
        time.sleep(random.uniform(0, 1))
        began = time.time()
        try:
            transfers.transfer(
                wallet,
                random.choice([it for it in wallets if it != wallet]).address,
                1,
                key=os.urandom(8).hex(),
            )
        except InDoubt:
            pass
        ends.append((time.time(), time.time() - began))


for it in [background(pay, it) for it in wallets]:
    it.join()
say(
    "transfers in each second:",
    [sum(int(it[0]) == second for it in ends) for second in range(int(end) - 80, int(end))],
)
slow = [it[1] for it in ends if it[1] > 3]
say(f"{len(slow)} of {len(ends)} took over 3 s, and the slowest {max(it[1] for it in ends):.1f} s")
say(index.log()[-400:])
verdict(len(slow) > 64, "with no fault, all transfers stall for seconds, again and again")
