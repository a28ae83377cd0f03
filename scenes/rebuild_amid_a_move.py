"""m0 is being drained to m3 when the other three nodes lose their disks. m0 has every entry, and yet `node rebuild` fails.
Control: no drain."""

import signal
import sys
import time

from lab import CONTROL, count, say, until, verdict
from lab_witnesses import at, everywhere, form, new_node, show, sig, up, wipe

c = form(3, cluster="moves_per_node=30\nbalancing=false")
c.accept_all(0, everywhere())
new_node(c, "m3")
time.sleep(4)
lost = ["m1", "m2", "m3"]
if not CONTROL:
    c.cli("node", "drain", "m0", "--no-wait", must=True)
for turn in range(200):  # Slow witnesses stretch each step of a move, and let m0 store all that is marked.
    sig(c, signal.SIGSTOP, *c.witnesses)
    time.sleep(0.15)
    if CONTROL or any("Promote" in c.log(it) for it in c.nodes):
        break
    sig(c, signal.SIGCONT, *c.witnesses)
    time.sleep(0.01)
else:
    sys.exit(2)
c.kill(*lost)
sig(c, signal.SIGCONT, *c.witnesses)
failed = at(c, 0, "node", "rebuild", *lost)[0]
alarms = [it["message"] for it in c.call(0, "/v1/node/alarms")[1]]
say(alarms)
show(c)
if any("lacks" in it for it in alarms):
    sys.exit(2)
wipe(c, *lost)
up(c, *lost)
serves = until(lambda: set(c.submit_all(0, everywhere())) == {"accepted"}, 30, 2)
say(count(c.submit_all(0, everywhere())))
show(c)
verdict(failed and not serves, "a survivor that lacks no entry cannot be rebuilt")
