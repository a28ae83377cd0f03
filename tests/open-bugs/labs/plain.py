"""A cluster without tokens, for restores and drains."""

import atexit
import collections
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from labs import BIN as NEW

CONTROL = "control" in sys.argv


class Key:
    def __init__(self, seed):
        secret = Ed25519PrivateKey.from_private_bytes(seed)
        self.public, self.sign = secret.public_key().public_bytes_raw(), secret.sign


Payment = collections.namedtuple("Payment", "id bytes")
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.0f} s]", *words, flush=True)


def until(condition, seconds, every=0.3):
    """The first true value of `condition`, or None after `seconds`."""
    end = time.time() + seconds
    while not (value := condition()):
        if time.time() > end:
            return None
        time.sleep(every)
    return value


def need(condition, seconds, what):
    if not (value := until(condition, seconds)):
        say("inconclusive: timed out waiting for", what)
        sys.exit(2)
    return value


def verdict(is_bug, text):
    say("BUG:" if is_bug else "ok: it is not so that", text)
    sys.exit(int(bool(is_bug)))


DIR, PROCS = os.path.realpath(tempfile.mkdtemp(prefix="lab")), []
A, M = DIR + "/store-a", DIR + "/store-b"
os.chdir(DIR)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def clean():
    for p in PROCS:
        p.kill()
        p.wait()


atexit.register(clean)
sys.excepthook = lambda *e: (sys.__excepthook__(*e), clean(), os._exit(2))
count = lambda it: dict(collections.Counter(it))


def spawn(log, *words, exe=NEW):
    f = open(log, "a")
    PROCS.append(subprocess.Popen([exe, *words], stdout=f, stderr=f))
    return PROCS[-1]


def cli(*words, exe=NEW, must=False, env=None):
    d = subprocess.run(
        [exe, *words],
        env=dict(os.environ, **(env or {})),
        text=True,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        timeout=150,
        check=False,
    )
    say(
        "$ tollgate", *words, f"(exit {d.returncode})\n    " + d.stdout.strip()[-900:].replace("\n", "\n    ")
    )
    if must and d.returncode:
        sys.exit(2)
    return d.returncode, d.stdout


class Cluster:
    def __init__(self, name, port, nodes=3, top="", cluster="", witnesses=True):
        self.name, self.port, self.n, self.procs = name, port, nodes, {}
        self.nodes, self.witnesses = [f"m{n}" for n in range(nodes)], ["w0", "w1", "w2"]
        entry = lambda kind, it, n: (
            f'[[{kind}]]\nname="{it}"\nzone="z{int(it[1:]) % 3}"\napi_listen="127.0.0.1:{port + n}"\npeer_listen="127.0.0.1:{port + 50 + n}"\n'
        )
        text = f"{top}\n[cluster]\n{cluster}\n" + "".join(
            entry("nodes", it, n) + "cores=2\n" for n, it in enumerate(self.nodes)
        )
        ws = "".join(entry("witnesses", it, 20 + n) for n, it in enumerate(self.witnesses))
        open(f"{name}.toml", "w").write(text + ws * witnesses)
        open(f"{name}-w.toml", "w").write(ws)

    def init(self, exe=NEW):
        global LEDGER, ISSUER
        cli(
            "init",
            "--from",
            f"{self.name}.toml",
            "--out",
            self.name,
            "--allow-insecure-api",
            "--archive",
            A,
            "--archive-mirror",
            M,
            exe=exe,
            must=True,
        )
        LEDGER = bytes.fromhex(json.load(open(f"{self.name}/admin/ledger.json"))["id"])
        ISSUER = Key(bytes.fromhex(open(f"{self.name}/admin/issuer.key").read()))
        return self

    def found(self, planned, *more, must=True):
        return cli(
            "restore",
            "found",
            "--approve",
            re.search(r"--approve (\w+)", planned)[1],
            "--from",
            f"{self.name}.toml",
            "--out",
            self.name,
            "--allow-insecure-api",
            *more,
            must=must,
        )

    def start(self, *names, exe=NEW, wait=True):
        names = names or self.witnesses + self.nodes
        for it in names:
            self.procs[it] = spawn(
                f"{self.name}-{it}.log", "node", "-c", f"{DIR}/{self.name}/{it}/node.toml", exe=exe
            )
        if wait:
            need(lambda: self.ready(names), 60, "the nodes to be ready")
        return self

    def ready(self, names=None):
        return all(self.call(int(it[1:]), "/readyz")[0] == 200 for it in names or self.nodes if it[0] == "m")

    def kill(self, *names):
        names = names or list(self.procs)
        for it in names:
            self.procs[it].kill()
        for it in names:
            self.procs[it].wait()

    def log(self, it):
        return open(f"{self.name}-{it}.log").read()

    def cli(self, *words, **more):
        return cli(
            *words,
            env={"TOLLGATE_ADMIN_DIR": f"{self.name}/admin", "TOLLGATE_ENDPOINTS": self.endpoints()},
            **more,
        )

    def endpoints(self):
        return ",".join(f"http://127.0.0.1:{self.port + n}" for n in range(self.n))

    def archived(self):
        return all(self.call(n, "/v1/node")[1].get("spool_records") == 0 for n in range(self.n))

    def call(self, n, path, body=None, method=None):
        try:
            c = http.client.HTTPConnection("127.0.0.1", self.port + n, timeout=15)
            c.request(
                method or ("POST" if body else "GET"),
                path,
                body and json.dumps(body),
                {"Content-Type": "application/json"},
            )
            r = c.getresponse()
            text = r.read()
            c.close()
            return r.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": type(error).__name__}

    def ask(self, n, path, body=None):
        reply = self.call(n, path, body)[1]
        return reply.get("status") or reply.get("code")

    def submit(self, n, payment):
        return self.ask(n, "/v1/payments", {"encoded": payment.bytes.hex()})

    def submit_all(self, n, payments):
        reply = self.call(n, "/v1/batches", {"payments": [{"encoded": it.bytes.hex()} for it in payments]})[1]
        if "outcomes" not in reply:
            return [reply.get("code")] * len(payments)
        return [it["error"]["code"] if "error" in it else it["status"] for it in reply["outcomes"]]

    def accept_all(self, n, payments):
        left = list(payments)

        def send():
            left[:] = [it for it, answer in zip(left, self.submit_all(n, left)) if answer != "accepted"]
            return not left

        need(send, 60, "payments to be accepted")
        return payments

    def status(self, n, payment):
        return self.ask(n, f"/v1/payments/{payment.id.hex()}")


OWNER = Key(b"o" * 32)


def make(inputs=(), outputs=1, lifetime=300, follows=True):
    """A mint of coins of 1 by the founding issuer, or a transfer of such coins."""
    follows = bool(inputs) and follows
    body = struct.pack(
        ">BBBBHH8sI",
        1,
        not inputs,
        follows,
        0,
        len(inputs),
        outputs,
        os.urandom(8),
        int(time.time() + lifetime),
    )
    body += b"".join(parent + struct.pack(">H32sQ", index, OWNER.public, 1) for parent, index in inputs)
    body += (OWNER.public + struct.pack(">Q", len(inputs) // outputs or 1)) * outputs
    digest = hashlib.sha256(body).digest()
    id = (inputs[0][0] if follows else digest)[:2] + digest[2:28] + body[16:20]
    return Payment(
        id, body + (OWNER if inputs else ISSUER).sign(b"\x23tollgate/payment/v1" + LEDGER + digest)
    )


def below_watermark(cluster):
    """How many payments a restore would find at or below its cut."""
    out = subprocess.run(
        [NEW, "audit", "--offline", "--json", "--admin-dir", cluster.name + "/admin"],
        capture_output=True,
        check=False,
    ).stdout
    return (json.loads(out or "{}").get("archive") or {}).get("payments")
