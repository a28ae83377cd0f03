"""One node of six loses its links to one other zone. It still reaches a majority of every shard, accepts payments and gives every status.
But for as long as the cut lasts, it cannot read back some archived payments, or find their coins by ID. With `control`, nothing is cut."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, Cluster, count, make, need, say, verdict

c = Cluster("c", 7400, nodes=6, top="archive_interval_s=2", own_hosts=True).init().start()
paid = c.accept_all(0, [make() for _ in range(60)])
need(c.archived, 60, "the payments to be archived")
ask = lambda how, payments: list(ThreadPoolExecutor(4).map(lambda it: how(0, it), payments))
need(lambda: set(ask(c.record, paid)) == {"accepted"}, 30, "read-backs")
if not CONTROL:
    rules = "ip saddr 127.0.1.1 ip daddr {127.0.1.2, 127.0.1.5} drop\nip daddr 127.0.1.1 ip saddr {127.0.1.2, 127.0.1.5} drop"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip t {{\nchain c {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n",
        text=True,
        check=True,
    )
refused = paid
for _ in range(4):
    time.sleep(15)
    answers = ask(c.record, refused)
    refused = [it for it, answer in zip(refused, answers) if answer != "accepted"]
    statuses = count(ask(c.status, paid))
    say(
        "at m0: statuses",
        statuses,
        "; new payments",
        count(c.submit_all(0, [make() for _ in range(60)])),
        "; read-backs",
        count(answers),
        "; coins of the refused",
        count(ask(c.coin, refused)),
    )
if statuses != {"accepted": 60}:
    sys.exit(2)
verdict(
    refused,
    f"{len(refused)} of 60 archived payments could not be read back for a minute, at a node that reaches their shards and both stores",
)
