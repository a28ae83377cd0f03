"""Every call to the stores comes to take 1.4 s (`archive_delay_ms`), and none fails. New payments are still archived, but no node gives an old acked status.
With `control`, calls take 50 ms. A number sets another delay."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, NEW, Cluster, count, make, need, say, spawn, verdict

DELAY = 50 if CONTROL else int(next((it for it in sys.argv[1:] if it.isdigit()), 1400))
c = Cluster("c", 7400, top="archive_interval_s=2", cluster="horizon_grace_s=2").init().start()
paid = c.accept_all(1, [make(lifetime=8) for _ in range(3)])
time.sleep(40)  # they pass the horizon
for it in c.nodes:
    c.procs[it].terminate()
    c.procs[it].wait()
    c.procs[it] = spawn(
        f"c-{it}.log", "node", "-c", f"c/{it}/node.toml", "--set", f"archive_delay_ms={DELAY}"
    )
    need(c.ready, 60, "the nodes")
c.accept_all(1, [make() for _ in range(50)])
time.sleep(2)
need(c.archived, 150, "new payments to be archived, which shows that every node uses the stores")
ask = lambda n: count(c.status(n, it) for it in paid for _ in range(4))
seen = list(ThreadPoolExecutor(3).map(ask, range(3)))
status = subprocess.run(
    [NEW, "status", "--json", "--endpoints", c.endpoints()], stdout=subprocess.PIPE, check=False
).stdout
say(
    f"{DELAY} ms; three payments, four times each, at m0, m1 and m2: {seen}; alarms: {[it['kind'] for it in json.loads(status)['alarms']]}"
)
verdict(
    any("archive_unavailable" in it for it in seen),
    "acked statuses were refused while both stores answered every call",
)
