# Takes about 100 s.
# May not show: it depends on timing.
"""A node is down for 50 s under ordinary load. Just after it starts again, a partner dies, so the shards need it.
The ledger is small. The node must catch up within its `memory_limit`. `control` leaves the partner alive."""

from labs.stress import *

LIMIT = 512
c = Cluster(3, secure=True, top=f'memory_limit="{LIMIT}MiB"')
load = ("--workload", SRC + "/workloads/steady.toml", "--coins", 300_000, "--rate", 20_000, "--seconds", 80)
other, coins = issue(c, "other"), mint(c, 400, each=8)
bench(c, "load", *load, "--expire-after", 120)
need(lambda: "Sending" in Path("load.bench").read_text(), 90, "the load")
c.fill(1_500_000)
c.procs["m2"].terminate()
c.procs["m2"].wait(30)
time.sleep(50)
say("m2 starts again;", usage(c))
if max(peaks(c)) > 0.8 * LIMIT:
    need(lambda: False, 0, "the partners to stay well within their limit")
c.start("m2")
need(lambda: "loaded its replicas" in Path("m2.log").read_text().rpartition("starting")[2], 30, "m2 to load")
if not CONTROL:
    c.kill("m1")
honest = Honest(c, other, coins, nodes=[0], inputs=1, outputs=2)
watch(c, honest, 25)
verdict(max(peaks(c)) > LIMIT, f"a node took {max(peaks(c))} MiB of its limit of {LIMIT}")
