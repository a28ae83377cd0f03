# Takes about 85 s.
"""`leader_zone` leads every shard. Six nodes have `balancing = false`, and the control leaves it on. Nothing fails, and there is no load.

Only shards that have a voter in the zone are counted. It passes too if `configure` refuses the setting."""

from labs.load import *

c = Cluster(6, cluster="" if CONTROL else "balancing=false")
c.settle()
if c.cli("configure", "leader_zone=z1")[0]:
    verdict(False, "the setting was taken and ignored: it was refused")


def led_elsewhere():
    s = c.survey()
    inside = {it["id"] for it in s["nodes"] if it["zone"] == "z1"}
    return [it for it in s["shards"] if inside & set(it["voters"]) and it["leader"] not in inside]


until(lambda: not led_elsewhere(), 75, 2)
left = led_elsewhere()
print(
    *(it for it in c.must("status").splitlines() if it.startswith(("nodes", "leaders", "balance"))), sep="\n"
)
say("leader and voters of those shards:", count((it["leader"], *it["voters"]) for it in left))
verdict(left, f"{len(left)} shards that have a voter in the leader zone are led from outside it")
