"""m0 once got a new disk, and was rebuilt; its old ID is removed. Later m2 dies and is removed, as the runbook says. m0 then restarts.
It catches up and accepts payments, but is never ready. `control`: m0 never had a new disk."""

import shutil
import time

from load_lab import CONTROL, ME, Cluster, Stream, count, make, need, say, until, verdict

c = Cluster(cluster="grace_s=5")
c.accept([make([], [(ME, 1)]) for _ in range(50)])
calm = lambda: need(lambda: c.cli("status", "--restartable")[0] == 0, 60, "a calm cluster")
if not CONTROL:
    calm()
    c.kill("m0")
    shutil.rmtree("c/m0/data")
    c.start("m0")
    c.wait()
    calm()
    need(lambda: c.cli("node", "remove", "n1")[0] == 0, 30, "the old ID's removal")
calm()
c.kill("m2")
need(lambda: c.cli("node", "remove", "m2")[0] == 0, 40, "m2's removal")
time.sleep(8)
c.kill("m0")
c.start("m0")
is_ready = until(lambda: c.call(0, "/readyz")[0] == 200, 30)
say(
    c.call(0, "/readyz"),
    "payments at m0:",
    count(Stream(c, 0).codes([make([], [(ME, 1)]) for _ in range(100)])),
)
verdict(not is_ready, "a node that has caught up is never ready, and blames a disk that was rebuilt long ago")
