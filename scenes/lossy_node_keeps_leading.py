"""One node of three loses a share of its packets to the other nodes and the witnesses. Those all stay sound, so every shard has a majority without it.
Clients use only the two sound nodes, and resend at once. No payment has a rival, and all parents were acked long before.
With `control`, no packet is lost. A number is the percentage: with 100, the node is simply cut off, and the script passes."""

import random
import subprocess
import sys
import threading
import time

from lab import CONTROL, Cluster, make, say, verdict

PERCENT = 0 if CONTROL else int(next((it for it in sys.argv[1:] if it.isdigit()), 27))
RATE, SECONDS, INPUTS = 50, 150, 4
c = Cluster("c", 7400, own_hosts=True).init().start()
coins = [
    (it.id, n)
    for it in c.accept_all(1, [make(outputs=100) for _ in range(RATE * SECONDS * INPUTS // 100)])
    for n in range(100)
]
random.shuffle(coins)
payments = [make(coins[n : n + INPUTS], lifetime=600) for n in range(0, len(coins), INPUTS)]
time.sleep(5)
if PERCENT:
    some = f"numgen random mod 100 < {PERCENT}" * (PERCENT < 100)
    rules = f"ip saddr 127.0.1.1 {some} drop\nip daddr 127.0.1.1 {some} drop"  # m0's peer address; clients use 127.0.0.1
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip t {{\nchain c {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n",
        text=True,
        check=True,
    )
began, done, clients, claim, leads = time.time(), [], [], 0, []


def pay(payment):
    sent, answers = time.time(), []
    while answers[-1:] != ["accepted"] and time.time() < sent + 60:
        time.sleep(0.2 * bool(answers))
        answers.append(c.submit(random.choice([1, 2]), payment))
    done.append((round(time.time() - sent, 1), round(sent - began), answers))


for n, it in enumerate(payments):
    time.sleep(max(0, began + n / RATE - time.time()))
    clients.append(threading.Thread(target=pay, args=[it], daemon=True))
    clients[-1].start()
    if n % 25 == 0:
        stats = [c.call(node, "/v1/node")[1] for node in range(3)]
        claim = max([claim] + [old["age_s"] for it in stats for old in it.get("old_claims", [])])
        leads += [stats[0].get("leaders")] * (n % (5 * RATE) == 0)
for it in clients:
    it.join()
done.sort()
late = [it for it in done if it[0] > 10]
say(
    f"{PERCENT}% lost. Seconds to decide: median {done[len(done) // 2][0]}, most {done[-1][0]}. Oldest claim {claim:.1f} s. Groups that m0 led, every 5 s: {leads}"
)
say("the slowest (seconds, sent at, answers):", done[-1])
verdict(late, f"{len(late)} of {len(done)} valid, uncontested payments were undecided for over 10 s")
