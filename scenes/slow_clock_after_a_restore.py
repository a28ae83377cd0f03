"""A ledger is restored 20 minutes after its disaster. A wallet then mints through a node that is ten minutes slow.

control: no restore.
"""

import os
import re
import struct
import subprocess as sp
import time
from pathlib import Path

from shop_lab import CONTROL, DIR, Cluster, need, tg, verdict, wallet, wallets, wj

sp.run(["cc", "-shared", "-fPIC", "-o", "clock.so", Path(__file__).with_name("clock.c"), "-ldl"], check=True)


def behind(seconds, start):
    """The processes that `start` makes have a slow clock."""
    knobs = Path(DIR, f"behind-{seconds}")
    knobs.write_bytes(struct.pack("qq", -seconds, 0))
    os.environ.update(LD_PRELOAD=DIR + "/clock.so", KNOBS=str(knobs))
    start()
    del os.environ["LD_PRELOAD"], os.environ["KNOBS"]


c = Cluster()
if CONTROL:
    c.init().start()
else:
    behind(1200, lambda: c.init().start())
    wallets("ann")
    wj("ann", "mint", 5)
    c.archived()
    c.kill()
    plan = ["restore", "plan", "--admin-dir", c.admin, "--old-cluster-is-stopped"]
    tg(*plan, "--retire", quiet=True, must=False)
    approval = re.search(r"--approve (\w+)", tg(*plan, quiet=True).text)[1]
    c = Cluster("b", 7500)
    tg("restore", "found", "--approve", approval, "--from", "b.toml", "--out", "b", quiet=True)
    c.start()
c.kill("m2")
behind(600, lambda: c.start("m2"))
past = f"/v1/payments/{int(time.time()) - 60:064x}"
need(lambda: (it := c.call(2, past)[1]).get("for_good") or it.get("status") == "expired", 60, "ledger time")
wallets("bob")
mints = [wallet("bob", "mint", 5, env={"TOLLGATE_ENDPOINTS": c.url(2)}, must=False) for _ in range(3)]
verdict(all(not it.ok and "restore" in it.text for it in mints), "one slow clock gets every mint rejected")
