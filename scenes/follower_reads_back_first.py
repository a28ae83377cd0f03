"""A follower starts with 20 MB to read back, from nodes whose `feed_rate` is scaled down with the ledger.
New payments then reach its store seconds late. control: nothing to read back."""

import statistics
import time
from pathlib import Path

from lab import CONTROL, DIR, Cluster, make, need, spawn, until, verdict

c = Cluster("c", 7000, top='feed_rate = "256KiB"').init().start()
for _ in range(0 if CONTROL else 25):
    c.accept_all(0, [make(outputs=500) for _ in range(40)])
store = Path(DIR, "follower")
store.mkdir()
spawn("follower.log", "follow", "--to", store, "--endpoints", "http://127.0.0.1:7000")


def tails():
    return [it for it in store.glob("**/payments/**/*") if "#" not in it.name and it.is_file()]


def seconds_to_store():
    before, payment = set(tails()), make()
    c.accept_all(0, [payment])
    acked = time.time()
    until(lambda: any(payment.id in it.read_bytes() for it in set(tails()) - before), 5, 0.02)
    return time.time() - acked


need(tails, 60, "the follower's first write")
time.sleep(3)
median = statistics.median(seconds_to_store() for _ in range(5))
verdict(median > 1, f"new payments wait for the follower to catch up: {median:.2f} s")
