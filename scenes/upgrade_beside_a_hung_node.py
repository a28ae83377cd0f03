"""One old node's process hangs, so its port takes connections and answers none. `upgrade` passes its checks, fences the serving
cluster, and then gives up. `control`: the node is dead instead. `first`: it is the first node."""

import signal
import sys
import time
from pathlib import Path

from lab import CONTROL, OLD, Cluster, make, need, say, spawn, verdict

c = Cluster("c", 30000, witnesses=False).init(OLD)
c.start(*c.nodes, exe=OLD)
c.accept_all(0, [make() for _ in range(50)])
time.sleep(3)
hung = "m0" if "first" in sys.argv else "m2"
c.kill(hung) if CONTROL else c.procs[hung].send_signal(signal.SIGSTOP)
time.sleep(8)
c.accept_all(1, [make() for _ in range(50)])
time.sleep(12)
u = spawn("u.log", "upgrade", "--admin-dir", "c/admin", "--from", "c-w.toml")
said = Path("u.log").read_text
need(lambda: "Now stop every node" in said() or u.poll() is not None, 600, "the upgrade")
say("upgrade: exit", u.poll(), said())
say("a payment now gets", c.submit(1, make()))
verdict("is fenced, but" in said(), "upgrade fenced the cluster and failed")
