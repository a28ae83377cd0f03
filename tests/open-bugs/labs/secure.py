"""A secure cluster and its index, with a firewall between the nodes, and restores."""

import atexit
import collections
import dataclasses
import glob
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import ssl
import subprocess as sp
import sys
import tempfile
import threading
import time

from tollgate import (
    Client,
    Index,
    InDoubt,
    Output,
    Payment,
    Placement,
    Refused,
    SecretKey,
    TollgateError,
    Transfers,
)

from labs import BIN as T
from labs import SRC

CONTROL, BEGAN, PROCS, MOUNTS = "control" in sys.argv, time.time(), [], []
DIR = os.path.realpath(tempfile.mkdtemp(prefix="lab"))
os.chdir(DIR)
A, M = DIR + "/store-a", DIR + "/store-b"


def clean():
    threading.excepthook = lambda _: None
    for p in PROCS:
        p.kill()
    for p in PROCS:
        p.wait()
    for at in MOUNTS:
        sp.run(["umount", "-l", at], stderr=sp.DEVNULL, check=False)


def leave(code):
    clean()
    os._exit(code)


atexit.register(clean)
signal.signal(signal.SIGTERM, lambda *_: leave(2))
count, soon, new_key = (
    lambda it: dict(collections.Counter(it)),
    lambda s=280: int(time.time()) + s,
    SecretKey.generate,
)


def say(*words):
    print(
        re.sub(
            r"\b(\w{10})\w{40,}", r"\1..", " ".join(map(str, [f"[{time.time() - BEGAN:4.0f} s]", *words]))
        ).replace(DIR, "."),
        flush=True,
    )


def until(condition, seconds, every=0.2):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(every)
    return value


def need(condition, seconds, what):
    if not (value := until(condition, seconds)):
        say("cannot tell: no", what)
        leave(2)
    return value


def verdict(is_bug, text):
    say("BUG:" if is_bug else "ok, it is not so that", text)
    leave(int(bool(is_bug)))


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def spawn(log, *words, **more):
    f = open(log, "a")
    PROCS.append(sp.Popen([T, *map(str, words)], stdout=f, stderr=f, stdin=sp.DEVNULL, **more))
    return PROCS[-1]


def tg(*words, must=True, loud=False):
    """Returns the finished process. `.text` has both its outputs. With `must=False` it is printed, and with `None` it is not. Neither need succeed."""
    d = sp.run(
        [T, *map(str, words)], text=True, stdin=sp.DEVNULL, capture_output=True, timeout=240, check=False
    )
    d.text, d.out, d.ok = (d.stdout + d.stderr).strip(), d.stdout.strip(), d.returncode == 0
    if loud or must is False or must and not d.ok:
        say("$ tollgate", *words, f"(exit {d.returncode})", ("\n" + d.text[-1500:]).replace("\n", "\n      "))
    if must and not d.ok:
        leave(2)
    return d


def token(name, *flags):
    open(name + ".token", "w").write(text := tg("credential", "issue", name, *flags).out)
    return text


def call(port, path, token=None, body=None, method=None, timeout=20, ca=None):
    try:
        if ca:
            tls = ssl.create_default_context(cafile=ca)
            tls.verify_flags = 0
            c = http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=tls)
        else:
            c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        headers = {
            "content-type": "application/json",
            "authorization": "Bearer "
            + (token or open(os.environ.get("TOLLGATE_TOKEN_FILE", os.devnull)).read().strip()),
        }
        c.request(method or ("POST" if body else "GET"), path, body and json.dumps(body), headers)
        r = c.getresponse()
        text = r.read()
        c.close()
        return r.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": type(error).__name__}


def files(store):
    return {os.path.relpath(f"{d}/{it}", store) for d, _, names in os.walk(store) for it in names}


def nft(text):
    sp.run(["nft", "-f", "-"], input=text, text=True, check=True)


def number(name):
    return int(name[1:]) + 20 * (name[0] == "w")


class Cluster:
    """Each process runs under a group ID of its own, by which the firewall knows its connections."""

    def __init__(self, name="a", port=7400, nodes=3, top="", cluster="", stores=None):
        self.is_open, self.name, self.port, self.procs, self.admin, self.cluster = (
            False,
            name,
            port,
            {},
            f"{DIR}/{name}/admin",
            cluster,
        )
        self.nodes, self.witnesses, self.stores, self.env = (
            [f"m{n}" for n in range(nodes)],
            ["w0", "w1", "w2"],
            stores or (A, M),
            {},
        )
        entry = lambda kind, it: (
            f'[[{kind}]]\nname="{it}"\nzone="z{int(it[1:]) % 3}"\napi_listen="127.0.0.1:{port + number(it)}"\npeer_listen="127.0.0.1:{self.peer(it)}"\n'
        )
        text = f'lane_priority=0\ndisk_reserve="64MiB"\n{top}\n[cluster]\n{cluster}\n' + "".join(
            entry("nodes", it) + "cores=2\n" for it in self.nodes
        )
        open(f"{name}.toml", "w").write(text + "".join(entry("witnesses", it) for it in self.witnesses))

    def peer(self, it):
        return self.port + 50 + number(it)

    def init(self, *flags):
        tg(
            "init",
            "--from",
            f"{self.name}.toml",
            "--out",
            self.name,
            "--archive",
            self.stores[0],
            "--archive-mirror",
            self.stores[1],
            *flags,
        )
        self.is_open = "--allow-insecure-api" in flags
        Cluster.issuer = SecretKey.load(self.admin + "/issuer.key")
        return self

    def url(self, n):
        return f"http{'s' * (not self.is_open)}://127.0.0.1:{self.port + n}"

    def use(self, *numbers):
        os.environ.update(
            TOLLGATE_ENDPOINTS=",".join(map(self.url, numbers)),
            TOLLGATE_ADMIN_DIR=self.admin,
            TOLLGATE_CA=self.admin + "/ca.pem",
            TOLLGATE_TOKEN_FILE=self.admin + "/admin.token",
        )
        if self.is_open:
            del os.environ["TOLLGATE_CA"], os.environ["TOLLGATE_TOKEN_FILE"]
        self.client = Client()

    def start(self, *names, wait=True):
        if not names:
            self.use(*range(len(self.nodes)))
        for it in (names := names or self.witnesses + self.nodes):
            self.procs[it] = spawn(
                f"{self.name}-{it}.log",
                "node",
                "-c",
                f"{DIR}/{self.name}/{it}/node.toml",
                group=5000 + number(it),
                env={**os.environ, **self.env.get(it, {})},
            )
        if wait:
            need(
                lambda: all(self.call(number(it), "/readyz")[0] == 200 for it in names if it[0] == "m"),
                90,
                "ready nodes",
            )
        return self

    def kill(self, *names):
        for it in names or self.procs:
            self.procs[it].kill()
        for it in names or self.procs:
            self.procs[it].wait()

    def log(self, it):
        return open(f"{self.name}-{it}.log").read()

    def call(self, n, path, **more):
        return call(self.port + n, path, ca=not self.is_open and self.admin + "/ca.pem", **more)

    def ask(self, n, path, **more):
        reply = self.call(n, path, **more)[1]
        return reply.get("status") or reply.get("code")

    def status(self, n, id):
        return self.ask(n, "/v1/payments/" + id)

    def submit(self, n, signed, **more):
        return self.ask(n, "/v1/payments", body={"encoded": signed.encode().hex()}, **more)

    def survey(self, n=0):
        return need(lambda: "shards" in (it := self.call(n, "/v1/admin/status")[1]) and it, 60, "status")

    def archived(self, *numbers):
        need(
            lambda: all(
                self.call(n, "/v1/node")[1].get("spool_records") == 0
                for n in numbers or range(len(self.nodes))
            ),
            120,
            "upload",
        )

    def sign(self, payment, *keys):
        return payment.sign(self.client.ledger, *keys)

    def send(self, payment, *keys):
        self.client.submit(signed := self.sign(payment, *keys))
        return signed

    def send_all(self, signed):
        need(lambda: not any(self.client.submit_all(signed)), 60, "acks")
        return signed

    def minting(self, outputs, life=280):
        return Payment.mint([Output.to(key.address, amount) for key, amount in outputs], expiry=soon(life))

    def mint(self, *outputs):
        self.send(payment := self.minting(outputs), self.issuer)
        return payment

    def cut(self, pairs, how="drop"):
        """Cuts the peer links between the two of each pair, in place of any earlier cut. Clients reach every node."""
        both = [*pairs, *[(b, a) for a, b in pairs]]
        rules = "".join(f"meta skgid {5000 + number(a)} tcp dport {self.peer(b)} {how}\n" for a, b in both)
        nft(
            f"table ip cut\ndelete table ip cut\ntable ip cut {{\nchain out {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
        )

    def found(self, planned, *flags, **more):
        """Step 6 of a restore. Returns the new cluster, or None if `found` refuses."""
        new = Cluster(self.name + "b", self.port + 100, **more)
        done = tg(
            "restore",
            "found",
            "--approve",
            re.search(r"--approve (\w+)", planned.text)[1],
            "--from",
            new.name + ".toml",
            "--out",
            new.name,
            *flags,
            must=None,
        )
        if not done.ok:
            say(done.text[-600:])
        return new if done.ok else None

    def index(self, database="index/", *flags):
        if not os.path.exists(f"{self.name}-index.token"):
            token(self.name + "-index", "--scope", "pay,feed", "--no-rate-limit")
            time.sleep(1)
        os.environ["TOLLGATE_INDEX"] = "http://127.0.0.1:11400"
        p = spawn(
            "index.log",
            "index",
            "--token-file",
            self.name + "-index.token",
            "--database",
            database,
            "--listen",
            "127.0.0.1:11400",
            "--allow-webhooks-to",
            "127.0.0.1/32",
            *flags,
        )
        need(lambda: call(11400, "/v1/index")[0] == 200, 60, "index")
        return p


def of(key, what, **more):
    return call(11400, f"/v1/owners/{key.address}/{what}", **more)


def balance(key):
    return int(need(lambda: of(key, "balance?wait_for=now")[1].get("balance"), 60, "balance"))


def spending(coins, to, **more):
    return Payment.transfer(
        coins, [Output.to(to.address, sum(it.amount for it in coins))], expiry=soon(), **more
    )
