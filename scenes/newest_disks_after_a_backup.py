"""The cluster is started from a backup by mistake, and safely refuses with `archive_mismatch`. It acks nothing.
The runbook's remedy is to "start the nodes and witnesses on their newest disks". Control: it never ran on the backup."""

import time

from lab import CONTROL, A, Cluster, M, count, make, need, say, until, verdict
from lab_mounts import back_up, make_in, mount, own_mounts, put_back, settled, unmount

c = Cluster("old", 7000).init()
own_mounts(c, *c.witnesses)
c.start()
settled(c)
everyone = c.nodes + c.witnesses
alarms = lambda: count(
    it["kind"] for n in range(3) for code, all in [c.call(n, "/v1/node/alarms")] if code == 200 for it in all
)
(coin,) = c.accept_all(0, [make()])
time.sleep(1)
need(c.archived, 60, "the mint to be archived")
for w in c.witnesses:
    unmount(c, w, A)
    unmount(c, w, M)
time.sleep(1.5)
back_up(c, everyone)
(first,) = c.accept_all(0, [make([(coin.id, 0)])])
time.sleep(1)
need(c.archived, 60, "the payment to be archived")
c.kill()
back_up(c, everyone, "newest")
for w in c.witnesses:
    mount(c, w, A)
    mount(c, w, M)
if not CONTROL:
    put_back(c, everyone)
    c.start(wait=False)
    need(lambda: "archive_mismatch" in alarms(), 60, "the alarm")
    time.sleep(3)
    c.kill()
put_back(c, everyone, "newest")
c.start(wait=False)
probes = [make_in(n) for n in range(12)]
works = until(
    lambda: c.status(0, first) == "accepted" and set(c.submit_all(0, probes)) == {"accepted"}, 90, 2
)
say(
    "the acked payment is",
    c.status(0, first),
    "; a mint in each shard:",
    count(c.submit_all(0, probes)),
    "; alarms:",
    alarms(),
)
say(str(c.call(0, "/v1/node/alarms")[1])[:600])
verdict(not works, "the cluster does not serve 90 s after the runbook's remedy")
