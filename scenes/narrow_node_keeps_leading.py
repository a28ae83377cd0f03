"""m0's links to its peers carry only 6 Mbit/s in all (KBIT). The other nodes and the witnesses are sound. Clients send those nodes
500 uncontested payments a second, of four inputs, and resend after 0.4 s. Needs `tc`. `control`: m0 is cut off altogether instead."""

import collections
import random
import subprocess as sp
import time

from load_lab import CONTROL, ME, Cluster, Stream, count, make, move, now, number, say, thread, verdict
from load_lab_faults import cut

c = Cluster(secure=True)
coins = c.accept([make([], [(ME, 1)] * 100) for _ in range(600)], 1)
random.shuffle(coins)
payments = [move(coins[n : n + 4]) for n in range(0, len(coins), 4)]
time.sleep(3)
if CONTROL:
    cut([pair for it in c.procs if it != "m0" for pair in (("m0", it), (it, "m0"))])
else:
    rules = "".join(
        f"{it} meta priority set 1:10\n" for it in ("ct mark 1", "tcp dport 8400", "tcp sport 8400")
    )  # faults.py marks what m0 dials
    sp.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip u {{\nchain o {{ type filter hook output priority 10;\n{rules}}}\n}}\n",
    )
    sp.run(
        f"ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:10 htb rate {number('KBIT', 6000)}kbit && tc qdisc add dev lo parent 1:10 bfifo limit 60000",
        shell=True,
        check=True,
    )
streams, took, answers, clients, leads = [Stream(c, 1), Stream(c, 2)], [], collections.Counter(), [], []


def send(batch):
    began = now()
    while batch and now() < began + 20:
        got = [f.result(60) for f in random.choice(streams).ask(batch)]
        answers.update(it[0] for it in got)
        took.extend(it[2] - began for it in got if it[0] == "accepted")
        batch = [p for p, it in zip(batch, got) if it[0] != "accepted"]
        time.sleep(0.4)
    took.extend([now() - began] * len(batch))


for n in range(0, len(payments), 50):
    clients.append(thread(send, payments[n : n + 50]))
    time.sleep(0.1)
    if n % 1500 == 0:
        leads.append(c.call(0, "/v1/node", timeout=0.2)[1].get("leaders"))
say(
    "groups that m0 led, every 3 s:",
    leads,
    "alarms:",
    count(it["kind"] for it in c.call(1, "/v1/admin/status")[1].get("alarms", [{"kind": "no status"}])),
)
for it in clients:
    it.join()
late = sum(it > 10 for it in took)
say(dict(answers), f"slowest {max(took):.1f} s")
verdict(late, f"{late} of {len(took)} valid, uncontested payments were undecided for over 10 s")
