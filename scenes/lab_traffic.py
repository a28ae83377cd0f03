"""Payments that run beside an operator's commands, and a check of all that they were told."""

import json
import os
import random
import subprocess
import threading
import time
from pathlib import Path

from lab import NEW, count, make, say, spawn, until

NEXT = os.path.dirname(NEW) + "/tollgate-next"


class Load:
    def __init__(self, c, lifetime=300, batch=8, pause=0.1):
        self.c, self.lifetime, self.batch, self.pause = c, lifetime, batch, pause
        self.acked, self.coins, self.spent, self.odd, self.pending, self.longest, self.when = (
            [],
            [],
            [],
            [],
            {},
            0,
            {},
        )

    def start(self):
        self.on = True
        self.t = threading.Thread(target=self.run, daemon=True)
        self.t.start()
        return self

    def stop(self):
        self.on = False
        self.t.join()
        say(
            f"load: {len(self.acked)} acked, {len(self.pending)} in doubt, longest wait {self.longest:.1f} s, odd {count(self.odd)}"
        )

    def run(self):
        while self.on:
            while len(self.pending) < self.batch:
                ins = (
                    [self.coins.pop(random.randrange(len(self.coins))) for _ in range(2)]
                    if len(self.coins) > 40
                    else []
                )
                self.pending[make(ins, 2, self.lifetime, follows=random.random() < 0.3)] = (ins, time.time())
            ps = list(self.pending)
            for p, a in zip(ps, self.c.submit_all(random.choice(live(self.c) or [0]), ps)):
                ins, t = self.pending[p]
                self.longest = max(self.longest, time.time() - t)
                if a == "accepted":
                    del self.pending[p]
                    self.acked.append(p)
                    self.when[p.id] = time.time()
                    self.spent += ins
                    self.coins += [(p.id, 0), (p.id, 1)]
                else:
                    self.odd.append(a)
                    if a == "expired":
                        del self.pending[p]
                        self.coins += ins
            time.sleep(self.pause)


def live(c):
    return [int(it[1:]) for it, p in list(c.procs.items()) if it[0] == "m" and p.poll() is None]


def env(c):
    return dict(os.environ, TOLLGATE_ADMIN_DIR=f"{c.name}/admin", TOLLGATE_ENDPOINTS=c.endpoints())


def quiet(c, *words, exe=NEW, timeout=60):
    try:
        d = subprocess.run(
            [exe, *words], env=env(c), text=True, capture_output=True, timeout=timeout, check=False
        )
        return d.returncode, d.stdout, d.stderr
    except subprocess.TimeoutExpired as e:
        return -9, (e.stdout or b"").decode(), (e.stderr or b"").decode()


def term(c, *names):
    for it in names:
        c.procs[it].terminate()
    for it in names:
        c.procs[it].wait()


def status(c):
    return c.call(live(c)[0], "/v1/admin/status")[1]


def restartable(c, seconds=90):
    return until(lambda: quiet(c, "status", "--restartable")[0] == 0, seconds, 1)


def ports(c, n):
    return ["--api-listen", f"127.0.0.1:{c.port + n}", "--peer-listen", f"127.0.0.1:{c.port + 50 + n}"]


def add_node(c, zone=None, exe=NEW, wait=True):
    n = c.n
    c.cli(
        "node",
        "new",
        f"m{n}",
        "--out",
        f"{c.name}/m{n}",
        "--zone",
        zone or f"z{n % 3}",
        "--cores",
        "2",
        *ports(c, n),
        exe=NEW if exe == NEXT else exe,
        must=True,
    )
    c.n += 1
    c.nodes.append(f"m{n}")
    c.start(f"m{n}", exe=exe, wait=wait)
    return f"m{n}"


def add_witness(c, n, replaces=None, zone=None, exe=NEW, at=None):
    return c.cli(
        "witness",
        *(["replace", replaces] if replaces else ["add"]),
        f"w{n}",
        "--out",
        f"{c.name}/w{n}",
        "--zone",
        zone or f"z{n % 3}",
        *ports(c, 20 + (n if at is None else at)),
        exe=exe,
    )


def fed(c, timeout=40):
    code, out, err = quiet(c, "feed", "--until", "now", "--json", timeout=timeout)
    return code, [json.loads(l) for l in out.splitlines() if l.endswith("}")], err


def verify(c, load, acked=None, coins=True, sample=300):
    acked = load.acked if acked is None else acked
    pick = lambda l: random.sample(l, min(sample, len(l))) + l[-20:]
    n = lambda: random.choice(live(c))
    got = {
        "status": count(c.status(n(), p) for p in pick(acked)),
        "record": count(c.call(n(), f"/v1/payments/{p.id.hex()}/record")[0] for p in pick(acked)),
    }
    if coins:
        got["again"] = count(c.submit_all(n(), pick(acked)))
        got["unspent"] = count(c.ask(n(), f"/v1/coins/{i.hex()}:{k}") for i, k in load.coins)
        got["spent"] = count(c.ask(n(), f"/v1/coins/{i.hex()}:{k}") for i, k in pick(load.spent))
    code, rows, err = fed(c)
    ids = count(r.get("id") for r in rows)
    got["feed"] = (code, len(rows), count(ids.get(p.id.hex(), 0) for p in acked), err[-200:])
    for how in ([], ["--offline"]):
        code, out, err = quiet(c, "audit", *how)
        got["audit" + "".join(how)] = code and (out + err)[-500:]
    got["alarms"] = status(c).get("alarms")
    say("VERIFY", got)
    return got


def upgrade(c, up, *more):
    """docs/upgrade-and-restore.md, "Any other cluster", steps 2 to 5."""
    u = spawn("u.log", "upgrade", "--admin-dir", f"{c.name}/admin", "--from", f"{c.name}-w.toml", *more)
    until(lambda: "Now stop every node" in Path("u.log").read_text() or u.poll() is not None, 120)
    if u.poll() is None:
        for it in up:
            term(c, it)
            c.start(it, wait=False)
        until(lambda: u.poll() is not None, 60)
    say("upgrade: exit", u.poll(), Path("u.log").read_text()[-900:])
    if u.poll() == 0:
        c.start(*c.witnesses)
    return u.poll() == 0


def teams(c):
    s = status(c)
    name = {it["id"]: it["name"] for it in s["nodes"]}
    return count(tuple(sorted(name[v] for v in g["voters"])) for g in s["shards"] + [s["directory"]])
