"""One token at its quota of coins makes the expression of the critical alert TollgateLedgerFull true for over its 30 s,
while the ledger has room for others. control: the token stops before its quota."""

import re
import time

from tollgate import Client, InDoubt, Output, Payment, SecretKey

from shop_lab import CONTROL, Cluster, say, tg, verdict

c = Cluster(top='memory_limit = "200MiB"').init().start()
admin, key, issuer = Client(), SecretKey.generate(), SecretKey.load(c.admin + "/issuer.key")


def mint():
    it = Payment.mint([Output(key.public, 1 << 40)])
    admin.submit(it.sign(admin.ledger, issuer))
    return it.coins[0]


count = lambda: sum(
    float(it)
    for n in range(3)
    for it in re.findall(
        r'tollgate_responses_total\{.*reason="ledger_full".*\} (\S+)', c.call(n, "/metrics")[1]["text"]
    )
)
client, coin, dust = (
    Client(token=tg("credential", "issue", "dust", "--rate-limit", 10**9).out, deadline_s=3),
    mint(),
    [Output(key.public, 1)] * 2047,
)
counts, end = [], time.time() + (1 if CONTROL else 150)
while len(counts) < 13 and time.time() < end:
    it = Payment.transfer([coin], [Output(key.public, coin.amount - 2047), *dust])
    try:
        client.submit(it.sign(admin.ledger, key))
        coin = it.coins[0]
    except InDoubt:
        mint()
        counts.append(count())
        time.sleep(2.5)
say("ledger_full answers, each time that another client's mint was accepted:", counts)
assert CONTROL or len(counts) == 13
verdict(
    counts and counts[0] < counts[6] < counts[-1], "the alert says that a node is out of memory, and none is"
)
