"""A secure cluster (TLS, tokens, witnesses) in a network namespace of its own."""

import atexit
import json
import os
import re
import shutil
import signal
import ssl
import subprocess as sp
import sys
import tempfile
import time
import urllib.error
import urllib.request as ur
from pathlib import Path
from typing import ClassVar

if not os.environ.get("LAB_NS"):
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "sh",
            "-c",
            'ip link set lo up; exec "$@"',
            "-",
            sys.executable,
            "-B",
            "-u",
            *sys.argv,
        ],
        dict(os.environ, LAB_NS="1"),
    )
T = os.path.abspath(os.environ["TOLLGATE_BIN"]) + "/tollgate"
OLD = os.path.abspath(os.environ.get("TOLLGATE_OLD_BIN", ".")) + "/tollgate"
sys.path.insert(0, os.path.abspath(os.environ.get("TOLLGATE_SRC", ".")) + "/sdk/python/src")
ENV = dict(os.environ)
for name in [k for k in os.environ if k.startswith("TOLLGATE_") or "proxy" in k.lower()]:
    del os.environ[name]
CONTROL, BEGAN, PROCS = "control" in sys.argv, time.time(), []
HERE = os.getcwd()
DIR = os.path.realpath(tempfile.mkdtemp(prefix="lab"))
os.chdir(DIR)
A, M = DIR + "/store-a", DIR + "/store-b"


def clean():
    for p in PROCS:
        try:
            p.poll() is None and os.killpg(p.pid, 9)
        except OSError:
            pass
        p.wait()
    shutil.rmtree(DIR, True)


atexit.register(clean)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.excepthook = lambda *e: (sys.__excepthook__(*e), clean(), os._exit(2))


def say(*words):
    print(f"[{time.time() - BEGAN:4.0f} s]", *words, flush=True)


def need(condition, seconds, what):
    end = time.time() + seconds
    while not (value := condition()):
        if time.time() > end:
            say("cannot tell: no", what)
            sys.exit(2)
        time.sleep(0.2)
    return value


def verdict(is_bug, text):
    say("BUG:" if is_bug else "ok, it is not so that", text)
    sys.exit(int(bool(is_bug)))


def spawn(log, *words, exe=T, env=None, **more):
    if env is None:
        env = {}
    f = open(log, "a")  # noqa: SIM115 (the process writes to it)
    PROCS.append(
        sp.Popen(
            [exe, *words],
            stdout=f,
            stderr=f,
            stdin=sp.DEVNULL,
            start_new_session=True,
            env={**os.environ, **env},
            **more,
        )
    )
    return PROCS[-1]


def tg(*words, must=True, exe=T, env=None, quiet=False):
    """Returns the finished process. `.text` has both its outputs."""
    if env is None:
        env = {}
    words = list(map(str, words))
    d = sp.run(
        [exe, *words],
        text=True,
        stdin=sp.DEVNULL,
        capture_output=True,
        timeout=280,
        env={**os.environ, **env},
        check=False,
    )
    d.text, d.out, d.ok = (d.stdout + d.stderr).strip(), d.stdout.strip(), d.returncode == 0
    if not quiet or must and not d.ok:
        say(
            re.sub(
                r"\b(\w{10})\w{40,}",
                r"\1..",
                f"$ tollgate {' '.join(words)} (exit {d.returncode})\n" + d.text[-1200:],
            )
            .replace("\n", "\n      ")
            .replace(DIR, ".")
        )
    if must and not d.ok:
        sys.exit(2)
    return d


def wallet(name, *words, **more):
    return tg("wallet", *words, "--wallet", name, **more)


def wj(name, *words, **more):
    return json.loads(wallet(name, *words, "--json", **{"quiet": True, **more}).out)


def pay(name, *words, **more):
    return wj(name, "pay", *words, **more)["coins"][0]["coin"]


def balance(name):
    b = wj(name, "balance")
    assert b["complete"]
    return int(b["balance"])


class Cluster:
    extra = ""  # settings for every cluster
    groups: ClassVar = {}  # a node's own group ID, by which `cut` knows its sockets

    def __init__(self, name="a", port=7400, nodes=3, top="", cluster="", node=lambda n: ""):
        self.name, self.port, self.procs, self.admin = name, port, {}, f"{DIR}/{name}/admin"
        self.nodes, self.witnesses = [f"m{n}" for n in range(nodes)], ["w0", "w1", "w2"]
        entry = lambda kind, it, n: (
            f'[[{kind}]]\nname="{it}"\nzone="z{int(it[1:]) % 3}"\napi_listen="127.0.0.1:{port + n}"\npeer_listen="127.0.0.1:{port + 50 + n}"\n'
        )
        text = f"{self.extra}\n{top}\n[cluster]\n{cluster}\n" + "".join(
            entry("nodes", it, n) + f"cores=2\n{node(n)}\n" for n, it in enumerate(self.nodes)
        )
        Path(f"{name}.toml").write_text(
            text + "".join(entry("witnesses", it, 20 + n) for n, it in enumerate(self.witnesses))
        )

    def init(self):
        tg(
            "init",
            "--from",
            f"{self.name}.toml",
            "--out",
            self.name,
            "--archive",
            A,
            "--archive-mirror",
            M,
            quiet=True,
        )
        os.environ["TOLLGATE_ISSUER_KEY"] = self.admin + "/issuer.key"
        return self

    def url(self, n):
        return f"https://127.0.0.1:{self.port + n}"

    def use(self):
        os.environ.update(
            TOLLGATE_ENDPOINTS=",".join(map(self.url, range(len(self.nodes)))),
            TOLLGATE_ADMIN_DIR=self.admin,
            TOLLGATE_CA=self.admin + "/ca.pem",
            TOLLGATE_TOKEN_FILE=self.admin + "/admin.token",
        )
        self.token = Path(self.admin + "/admin.token").read_text().strip()

    def start(self, *names, wait=True):
        self.use()
        names = names or self.witnesses + self.nodes
        for it in names:
            self.procs[it] = spawn(
                f"{self.name}-{it}.log",
                "node",
                "-c",
                f"{DIR}/{self.name}/{it}/node.toml",
                group=self.groups.get(it),
            )
        if wait:
            need(
                lambda: all(self.call(int(it[1:]), "/readyz")[0] == 200 for it in names if it[0] == "m"),
                90,
                "ready nodes",
            )
        return self

    def signal(self, sig, *names):
        for it in names:
            self.procs[it].send_signal(sig)

    def cut(self, *pairs):
        """Drops the peer traffic between these pairs of nodes, and no other."""
        rules = [
            f"meta skgid {self.groups[a]} tcp dport {self.port + 50 + int(b[1:])} drop"
            for pair in pairs
            for a, b in (pair, pair[::-1])
        ]
        sp.run(
            ["nft", "-f", "-"],
            input="flush ruleset\ntable ip cut {\nchain out {\ntype filter hook output priority 0;\n"
            + "\n".join(rules)
            + "\n}\n}\n",
            text=True,
            check=True,
        )

    def kill(self, *names):
        names = names or list(self.procs)
        self.signal(9, *names)
        for it in names:
            self.procs[it].wait()

    def call(self, n, path, token=None, body=None, timeout=10):
        ctx = ssl.create_default_context(cafile=self.admin + "/ca.pem")
        ctx.verify_flags = 0
        request = ur.Request(
            (self.url(n) if isinstance(n, int) else n) + path,
            body and json.dumps(body).encode(),
            {"content-type": "application/json", "authorization": "Bearer " + (token or self.token)},
        )
        try:
            r = ur.urlopen(request, timeout=timeout, context=ctx)
        except urllib.error.HTTPError as e:
            r = e
        except (OSError, ValueError) as e:
            return 0, {"code": repr(e)}
        text = r.read()
        return r.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}

    def archived(self):
        need(
            lambda: all(
                self.call(n, "/v1/node")[1].get("spool_records") == 0 for n in range(len(self.nodes))
            ),
            60,
            "upload",
        )

    def restore(self, *flags, salvage=()):
        """The steps of docs/upgrade-and-restore.md, once the nodes are dead. Returns the new cluster."""
        tg("restore", "plan", "--admin-dir", self.admin, "--retire", quiet=True)
        for it in salvage:
            tg("restore", "salvage", "--config", f"{self.name}/{it}/node.toml")
        planned = tg("restore", "plan", "--admin-dir", self.admin, *flags).text
        new = Cluster(self.name + "b", self.port + 100)
        tg(
            "restore",
            "found",
            "--approve",
            re.search(r"--approve (\w+)", planned)[1],
            "--from",
            new.name + ".toml",
            "--out",
            new.name,
            *["--issuer-key", os.environ["TOLLGATE_ISSUER_KEY"]] * ("--cover" in flags),
            quiet=True,
        )
        self.kill()
        return new.start()

    def index(self):
        """Starts the index, or restarts it with its old database."""
        if INDEX:
            INDEX[0].kill()
            INDEX.pop().wait()
        INDEX.append(spawn("index.log", "index"))
        os.environ["TOLLGATE_INDEX"] = "http://127.0.0.1:11400"
        need(lambda: self.call(os.environ["TOLLGATE_INDEX"], "/v1/index")[0] == 200, 30, "index")
        return self


INDEX = []


def wallets(*names):
    return [wj(it, "new")["address"] for it in names]


def request(shop, invoice, due):
    return wj(shop, "address", "--invoice", invoice, "--due", due)["address"]


def receive(shop, coin, amount, invoice, *words, **more):
    return wallet(shop, "receive", coin, amount, "--invoice", invoice, "--due", amount, *words, **more)


def start_over():
    os.chdir(HERE)
    clean()
    os.execve(sys.executable, [sys.executable, "-B", "-u", *sys.argv], ENV)
