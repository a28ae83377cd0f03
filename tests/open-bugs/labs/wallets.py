"""A secure cluster, driven through the commands and the wallet."""

import atexit
import http.client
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

from labs import BIN as T
from labs import SRC

CONTROL, BEGAN, PROCS = "control" in sys.argv, time.time(), []
DIR = os.path.realpath(tempfile.mkdtemp(prefix="lab"))
os.chdir(DIR)
A, M, INDEX = DIR + "/store-a", DIR + "/store-b", "http://127.0.0.1:11400"


def clean():
    for p in PROCS:
        try:
            p.poll() is None and os.killpg(p.pid, 9)
        except OSError:
            pass
        p.wait()


atexit.register(clean)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def say(*words):
    print(
        re.sub(
            r"\b(\w{10})\w{40,}", r"\1..", " ".join(map(str, [f"[{time.time() - BEGAN:4.0f} s]", *words]))
        ).replace(DIR, "."),
        flush=True,
    )


def until(condition, seconds):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(0.2)
    return value


def need(condition, seconds, what):
    if not (value := until(condition, seconds)):
        say("cannot tell: no", what)
        sys.exit(2)
    return value


def verdict(is_bug, text):
    say("BUG:" if is_bug else "ok, it is not so that", text)
    sys.exit(int(bool(is_bug)))


def spawn(log, *words, env=None):
    f = open(log, "a")
    PROCS.append(
        sp.Popen(
            [T, *map(str, words)],
            stdout=f,
            stderr=f,
            stdin=sp.DEVNULL,
            process_group=0,
            env={**os.environ, **(env or {})},
        )
    )
    return PROCS[-1]


def tg(*words, must=True, env=None, quiet=False):
    """Returns the finished process. `.text` has both its outputs."""
    words = list(map(str, words))
    d = sp.run(
        [T, *words],
        text=True,
        stdin=sp.DEVNULL,
        capture_output=True,
        timeout=280,
        env={**os.environ, **(env or {})},
        check=False,
    )
    d.text, d.out, d.ok = (d.stdout + d.stderr).strip(), d.stdout.strip(), d.returncode == 0
    if not quiet or must and not d.ok:
        say(
            (f"$ tollgate {' '.join(words)} (exit {d.returncode})\n" + d.text[-1200:]).replace(
                "\n", "\n      "
            )
        )
    if must and not d.ok:
        sys.exit(2)
    return d


def wallet(name, *words, **more):
    return tg("wallet", *words, "--wallet", name, **more)


def wj(name, *words, **more):
    return json.loads(wallet(name, *words, "--json", **{"quiet": True, **more}).out)


def wallets(*names):
    return [wj(it, "new")["address"] for it in names]


def request(shop, invoice, due):
    return wj(shop, "address", "--invoice", invoice, "--due", due)["address"]


def token(name, *flags):
    open(name + ".token", "w").write(tg("credential", "issue", name, *flags, quiet=True).out)
    time.sleep(1)
    return f"{DIR}/{name}.token"


class Cluster:
    def __init__(self, name="a", port=7400, nodes=3, top="", cluster="", witnesses=3):
        self.name, self.port, self.procs, self.admin, self.env = (
            name,
            port,
            {},
            f"{DIR}/{name}/admin",
            lambda it: {},
        )
        self.nodes, self.witnesses = [f"m{n}" for n in range(nodes)], [f"w{n}" for n in range(witnesses)]
        entry = lambda kind, it, n: (
            f'[[{kind}]]\nname="{it}"\nzone="z{int(it[1:]) % 3}"\napi_listen="127.0.0.1:{port + n}"\npeer_listen="127.0.0.1:{port + 50 + n}"\n'
        )
        text = f"{top}\n[cluster]\n{cluster}\n" + "".join(
            entry("nodes", it, n) + "cores=2\n" for n, it in enumerate(self.nodes)
        )
        open(f"{name}.toml", "w").write(
            text + "".join(entry("witnesses", it, 20 + n) for n, it in enumerate(self.witnesses))
        )

    def init(self, *flags):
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
            *flags,
            quiet=True,
        )
        os.environ["TOLLGATE_ISSUER_KEY"] = self.admin + "/issuer.key"
        return self

    def url(self, n):
        return f"https://127.0.0.1:{self.port + n}"

    def start(self, *names, wait=True):
        os.environ.update(
            TOLLGATE_ENDPOINTS=",".join(map(self.url, range(len(self.nodes)))),
            TOLLGATE_ADMIN_DIR=self.admin,
            TOLLGATE_CA=self.admin + "/ca.pem",
            TOLLGATE_TOKEN_FILE=self.admin + "/admin.token",
        )
        self.token, names = (
            open(self.admin + "/admin.token").read().strip(),
            names or self.witnesses + self.nodes,
        )
        for it in names:
            self.procs[it] = spawn(
                f"{self.name}-{it}.log", "node", "-c", f"{DIR}/{self.name}/{it}/node.toml", env=self.env(it)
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

    def kill(self, *names):
        names = names or list(self.procs)
        self.signal(9, *names)
        for it in names:
            self.procs[it].wait()

    def call(self, n, path, token=None, body=None, method=None, timeout=10):
        """`n` is a node's number or a URL."""
        ctx = ssl.create_default_context(cafile=self.admin + "/ca.pem")
        ctx.verify_flags = 0
        headers = {"content-type": "application/json", "authorization": "Bearer " + (token or self.token)}
        try:
            r = ur.urlopen(
                ur.Request(
                    (self.url(n) if isinstance(n, int) else n) + path,
                    body and json.dumps(body).encode(),
                    headers,
                    method=method,
                ),
                timeout=timeout,
                context=ctx,
            )
        except urllib.error.HTTPError as e:
            r = e
        except (OSError, http.client.HTTPException) as e:
            return 0, {"code": repr(e)}
        text = r.read()
        return r.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}

    def ledger(self):
        return bytes.fromhex(need(lambda: self.call(0, "/v1/ledger")[1].get("id"), 30, "ledger"))

    def index(self, *flags):
        os.environ["TOLLGATE_INDEX"] = INDEX
        p = spawn("index.log", "index", *flags)
        need(lambda: self.call(INDEX, "/v1/index")[0] == 200, 30, "index")
        return p


def new_key():
    from tollgate import SecretKey

    key = SecretKey(seed := os.urandom(32))
    key.seed = seed.hex()
    return key


def register(code, *flags):
    """The founding issuer has every role in the new asset."""
    from tollgate import SecretKey

    me = SecretKey.load(os.environ["TOLLGATE_ISSUER_KEY"]).address
    tg(
        "proposal",
        "register",
        code,
        "--decimals",
        2,
        "--issuer",
        me,
        "--redeemer",
        me,
        "--recovery",
        me,
        *flags,
        "--out",
        code + ".json",
        quiet=True,
    )
    tg("proposal", "sign", code + ".json", "--key", os.environ["TOLLGATE_ISSUER_KEY"], quiet=True)
    tg("proposal", "submit", code + ".json", quiet=True)
    time.sleep(1.5)


def mint(outputs, asset=""):
    """`outputs` are addresses with amounts. Returns the coins."""
    from tollgate import Client, Output, Payment, SecretKey

    with Client() as client:
        payment = Payment.mint([Output.to(address, amount, asset) for address, amount in outputs])
        client.submit(payment.sign(client.ledger, SecretKey.load(os.environ["TOLLGATE_ISSUER_KEY"])))
    return payment.coins
