"""`witness remove` seats a spare of another zone, so that one zone has two of the trio. No warning, no alarm, and a
witness added to the empty zone stays a spare. The loss of that one zone then stops every shard.

`control`: the same commands, but both witnesses are added before the removal.
"""

import re
import time

from lab import CONTROL, Cluster, need, say, verdict
from lab_traffic import Load, add_witness, quiet, status, term

c = Cluster("c", 30000).init().start()
load = Load(c).start()


def add(n):
    need(lambda: add_witness(c, n)[0] == 0, 0, "a new witness")
    c.start(f"w{n}")
    time.sleep(2)


add(4)  # in zone z1
if CONTROL:
    add(3)
if c.cli("witness", "remove", "w0")[0]:
    verdict(False, "an unsafe removal is carried out")
term(c, "w0")
if not CONTROL:
    add(3)  # in zone z0, where w0 was
time.sleep(30)
say("alarms:", status(c)["alarms"], "\n" + "\n".join(re.findall(r"(?m)^w\d .*", quiet(c, "status")[1])))
c.kill("m1", "w1", "w4")
say("Zone z1 is down.")
time.sleep(15)
before = len(load.acked)
time.sleep(45)
verdict(
    len(load.acked) == before,
    f"the loss of one zone stops payments ({len(load.acked) - before} acked from 15 s to 60 s after it)",
)
