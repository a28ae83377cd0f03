"""Nine nodes. One link is cut: that between the directory's leader and a node X with which it shares no group. Then a partner of X dies.
The shards that X leads are not repaired, and `status` says that they have no leader while they accept payments. `control`: no link is cut."""

import time
from pathlib import Path

from load_lab import CONTROL, ME, Cluster, Stream, count, make, need, say, until, verdict
from load_lab_faults import cut

c = Cluster(nodes=9, cluster="grace_s=10")
c.accept([make([], [(ME, 1)]) for _ in range(200)])
need(lambda: c.cli("status", "--restartable")[0] == 0, 60, "a calm cluster")
time.sleep(6)
status = lambda: need(lambda: (it := c.call(0, "/v1/admin/status"))[0] == 200 and it[1], 20, "the status")
s, name = status(), lambda id: f"m{id - 1}"
boss, shard = (
    s["directory"]["leader"],
    next(it for it in s["shards"] if not set(it["voters"]) & set(s["directory"]["voters"] + [1])),
)
x = shard["leader"]
dead = next(
    it for it in shard["voters"] if it != x and (it - boss) % 3
)  # not in the zone of the directory's leader, so no repair needs the cut link
if not CONTROL:
    cut([(name(boss), name(x)), (name(x), name(boss))])
time.sleep(8)
say(
    "before the death, alarms:",
    count(it["kind"] for it in status()["alarms"]),
    "payments:",
    count(Stream(c, 0).codes([make([], [(ME, 1)]) for _ in range(200)])),
)
c.kill(name(dead))
left = lambda: [it["leader"] for it in status()["shards"] if dead in it["voters"]]
until(lambda: not left(), 75, 2)
s = status()
say(
    "alarms:",
    count(it["kind"] for it in s["alarms"]),
    s["alarms"][:1],
    "payments:",
    count(Stream(c, 0).codes([make([], [(ME, 1)]) for _ in range(200)])),
)
say(
    f"directory n{boss}, X n{x}, dead n{dead}:",
    *[l for l in c.cli("status", "--shards")[1].splitlines() if f" n{dead}" in l],
    "".join(
        l
        for it in c.nodes
        for l in Path(it + ".log").read_text().splitlines(True)
        if "AddLearner" in l or "Retarget" in l
    )[-900:],
)
need(lambda: CONTROL or left() or s["directory"]["leader"] == boss, 0, "the directory to keep its leader")
verdict(left(), f"{len(left())} shards still lack a replica 75 s after a death, with `grace_s` at 10")
