"""The upgrade from 657d967a, with a minority of each shard down, lays out shards that have no majority.

`control`: only one node is down.
"""

import time

from lab import CONTROL, OLD, Cluster, count, make, need, say, until, verdict
from lab_traffic import add_node, live, quiet, teams, term, upgrade

c = Cluster("c", 30000, nodes=6, witnesses=False).init(OLD)
c.start(*c.nodes, exe=OLD)
# Some time in the cluster's life, one machine was replaced by the book.
add_node(c, zone="z0", exe=OLD)
c.cli("node", "drain", "m0", exe=OLD, must=True)
term(c, "m0")
c.cli("node", "remove", "m0", exe=OLD, must=True)
need(lambda: set(teams(c)) == {("m1", "m2", "m6"), ("m3", "m4", "m5")}, 60, "two teams")
paid = c.accept_all(2, [make() for _ in range(100)])
time.sleep(12)
down = ["m1"] if CONTROL else ["m1", "m3"]
term(c, *down)
time.sleep(6)
paid += c.accept_all(2, [make() for _ in range(100)])
say("Without", down, "the old cluster still accepts payments on every shard.")
need(lambda: upgrade(c, [f"m{n}" for n in live(c)]), 0, "the upgrade")
tried, got = [make() for _ in range(100)], {}


def is_serving():
    got.clear()
    got.update(count(c.submit_all(4, tried)))
    return got == {"accepted": 100}


serves = until(is_serving, 90, 2)
say(quiet(c, "status")[1][:700])
verdict(
    not serves,
    f"90 s after `upgrade` succeeded, with a majority of every old shard up, new payments get {got}",
)
