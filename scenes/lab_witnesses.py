"""Additions to more.py: more machines, cuts between any two processes, and a load that checks its answers."""

import shutil
import subprocess
from pathlib import Path

from lab import DIR, NEW, PROCS, Cluster, count, need, say
from lab_mounts import make_in, nft, peer


def gid(it):
    return 1000 + int(it[1:]) + 20 * (it[0] == "w")


def up(c, *names):
    for it in names:
        f = open(f"{c.name}-{it}.log", "a")  # noqa: SIM115 (the process writes to it)
        c.procs[it] = subprocess.Popen(
            [NEW, "node", "-c", f"{DIR}/{c.name}/{it}/node.toml"], stdout=f, stderr=f, group=gid(it)
        )
        PROCS.append(c.procs[it])


def form(nodes=3, witnesses=3, top="", cluster="", zones=3):
    c = Cluster("c", 7000, nodes)
    c.witnesses, c.zones = [f"w{n}" for n in range(witnesses)], zones
    entry = lambda kind, it: (
        f'[[{kind}]]\nname="{it}"\nzone="z{int(it[1:]) % zones}"\napi_listen="127.0.0.1:{peer(c, it) - 50}"\npeer_listen="127.0.0.1:{peer(c, it)}"\n'
    )
    Path("c.toml").write_text(
        f"{top}\n[cluster]\n{cluster}\n"
        + "".join(entry("nodes", it) + "cores=2\n" for it in c.nodes)
        + "".join(entry("witnesses", it) for it in c.witnesses)
    )
    c.init()
    up(c, *c.witnesses, *c.nodes)
    need(lambda: c.call(0, "/v1/restartable/node")[0] == 200, 60, "the cluster to settle")
    return c


def place(c, it):
    return [
        "--zone",
        f"z{int(it[1:]) % c.zones}",
        "--out",
        f"c/{it}",
        "--api-listen",
        f"127.0.0.1:{peer(c, it) - 50}",
        "--peer-listen",
        f"127.0.0.1:{peer(c, it)}",
    ]


def new_node(c, it):
    c.cli("node", "new", it, *place(c, it), "--cores", "2", must=True)
    c.nodes.append(it)
    up(c, it)


def sig(c, s, *names):
    [c.procs[it].send_signal(s) for it in names]


def wipe(c, *names):
    [shutil.rmtree(f"c/{it}/data") for it in names]


def sever(c, one, other):
    rule = lambda a, b: "meta skgid {{{}}} tcp dport {{{}}} drop;".format(
        ",".join(str(gid(it)) for it in a), ",".join(str(peer(c, it)) for it in b)
    )
    nft(
        f"table inet cut {{ chain out {{ type filter hook output priority -200; {rule(one, other)} {rule(other, one)} }}; }}"
    )


def heal():
    nft("table inet cut {}\ndelete table inet cut")


def at(c, n, *words, **more):
    return c.cli(*words, "--endpoints", f"http://127.0.0.1:{c.port + n}", **more)


def overview(c, n=0):
    return c.call(n, "/v1/admin/status")[1]


def groups(c, n=0):
    s = overview(c, n)
    return s.get("shards", []) + [s["directory"]] if "directory" in s else []


def everywhere():
    return [make_in(s) for s in range(12)]


def show(c, n=0):
    s = overview(c, n)
    say(
        "voters",
        count(tuple(sorted(it["voters"])) for it in groups(c, n)),
        "nodes",
        [(it["name"], it["id"], it["state"], it["up"]) for it in s.get("nodes", [])],
    )
    for it in {it["kind"]: it for it in s.get("alarms", [])}.values():
        say("  alarm", it["kind"], it["message"][:260])
