# Takes about 150 s.
# May not show: it depends on timing.
"""A zone has three nodes, and the last has room for one more node's replicas, but not for two.
The first two are drained one after the other. A drain must be refused or must end. `control` lets the first end before the second."""

from labs.plain import *

c = Cluster("a", 7400, nodes=5, cluster="balancing=false")
text = open("a.toml").read().replace('name="m4"\nzone="z1"', 'name="m4"\nzone="z0"')
open("a.toml", "w").write(text)
c.init().start()
for _ in range(150):
    c.accept_all(1, [make(outputs=2048) for _ in range(16)])
need(c.archived, 60, "the upload")


def status():
    return json.loads(
        subprocess.run([NEW, "status", "--json", "--endpoints", c.endpoints()], capture_output=True).stdout
    )


node = lambda name: next(it for it in status()["nodes"] if it["name"] == name)


def restart(*more):
    c.kill("m4")
    c.procs["m4"] = spawn("a-m4.log", "node", "-c", DIR + "/a/m4/node.toml", *more)
    need(c.ready, 60, "the restart")
    time.sleep(12)


restart()
share = sum(it["bytes"] for it in status()["shards"]) / 3
used = node("m4")["memory"]["used_bytes"]
restart("--memory-limit", str(int((used + 1.4 * share) / 0.7)))
say(f"a node has {share / 2**20:.0f} MiB of replicas, and the last has", node("m4")["memory"])
c.cli("node", "drain", "m0", *["--no-wait"] * (not CONTROL), must=True)
is_refused = c.cli("node", "drain", "m3", "--no-wait")[0]
has_ended = is_refused or until(lambda: node("m0")["replicas"] + node("m3")["replicas"] == 0, 90, 2)
say(
    {it["name"]: (it["state"], it["replicas"]) for it in status()["nodes"]},
    [it["message"] for it in status()["alarms"]],
)
verdict(not has_ended, "a drain for which the zone lacks room is taken, and never ends")
