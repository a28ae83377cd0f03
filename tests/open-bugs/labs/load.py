"""A cluster with a quick client of its own, over gRPC, for scripts that need load."""

import collections
import hashlib
import http.client
import itertools
import json
import os
import queue
import shutil
import signal
import ssl
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time
from concurrent.futures import Future
from pathlib import Path

import grpc
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from labs import BIN, SRC

CONTROL, now, BEGAN, count = (
    "control" in sys.argv,
    time.time,
    time.time(),
    lambda it: dict(collections.Counter(it)),
)
sha = lambda b: hashlib.sha256(b).digest()
DIR, PROCS, MOUNTS = os.path.realpath(tempfile.mkdtemp(prefix="lab")), [], []
os.chdir(DIR)
STORES = [DIR + "/store-a", DIR + "/store-b"]


def say(*words):
    print(f"[{now() - BEGAN:5.1f} s]", *words, flush=True)


def end(code):
    threading.excepthook = lambda _: None  # the verdict is given, and threads may still ask the nodes
    for p in PROCS:
        p.kill()
        p.wait()
    for at in MOUNTS:
        sp.run(["umount", "-l", at], check=False)
    os._exit(code)


signal.signal(signal.SIGTERM, lambda *_: end(2))
sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(2))


def verdict(is_bug, text):
    say("BUG:" if is_bug else "ok: it is not so that", text)
    end(int(bool(is_bug)))


def until(condition, seconds, every=0.2):
    stop = now() + seconds
    while not (value := condition()) and now() < stop:
        time.sleep(every)
    return value


def need(condition, seconds, what):
    return until(condition, seconds) or (say("inconclusive: timed out waiting for", what), end(2))


def thread(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


KEYS = {}


def new_key(secret=None):
    k = Ed25519PrivateKey.from_private_bytes(secret or os.urandom(32))
    KEYS[p := k.public_key().public_bytes_raw()] = k
    return p


ME = new_key()
Payment = collections.namedtuple("Payment", "id raw ins outs")


def make(ins, outs, kind=None, life=300, follow=False, ref=b"", expiry=None, prove=None, nonce=None):
    """A coin is (parent, index, owner, amount), and an output (owner, amount)."""
    kind = int(not ins) if kind is None else kind
    body = struct.pack(
        ">BBBBHH8sI",
        1,
        kind,
        follow,
        len(ref),
        len(ins),
        len(outs),
        nonce or os.urandom(8),
        int(now() + life) if expiry is None else expiry,
    )
    body += (
        b"".join(struct.pack(">32sH32sQ", *c) for c in ins)
        + b"".join(struct.pack(">32sQ", *o) for o in outs)
        + ref
    )
    d = sha(body)
    id = (ins[0][0] if follow else d)[:2] + d[2:28] + body[16:20]
    m = b"\x23tollgate/payment/v1" + LEDGER + d
    signers = list(dict.fromkeys(c[2] for c in ins)) + [ISSUER] * bool(kind)
    return Payment(
        id,
        body + (prove(m, signers) if prove else b"".join(KEYS[s].sign(m) for s in signers)),
        ins,
        [(id, i, *o) for i, o in enumerate(outs)],
    )


def move(ins, **more):
    return make(ins, [(ME, sum(c[3] for c in ins))], **more)


class Cluster:
    def __init__(
        self,
        nodes=3,
        top="",
        cluster="",
        secure=False,
        env=lambda name: {},
        extra=lambda name: "cores=2\n",
        witnesses=3,
        zone_of=None,
        before=lambda: None,
        zones=3,
        reserve="64MiB",
    ):
        global LEDGER, ISSUER
        self.n, self.procs, self.secure, self.env, self.local = nodes, {}, secure, env, threading.local()
        self.nodes, self.witnesses = [f"m{n}" for n in range(nodes)], [f"w{n}" for n in range(witnesses)]
        self.exe = BIN
        entry = lambda kind, it, n: (
            f'[[{kind}]]\nname="{it}"\nzone="z{(zone_of or {}).get(it, int(it[1:]) % zones)}"\napi_listen="127.0.0.1:{7400 + n}"\npeer_listen="127.0.0.1:{8400 + n}"\n'
        )
        ws = "".join(entry("witnesses", it, 40 + n) for n, it in enumerate(self.witnesses))
        Path("w.toml").write_text(ws)
        Path("c.toml").write_text(
            "lane_priority=0\n"
            + (f'disk_reserve="{reserve}"\n' if reserve else "")
            + f"{top}\n[cluster]\n{cluster}\n"
            + "".join(entry("nodes", it, n) + extra(it) for n, it in enumerate(self.nodes))
            + ws
        )
        r = sp.run(
            [
                self.exe,
                "init",
                "--from",
                "c.toml",
                "--out",
                "c",
                "--archive",
                STORES[0],
                "--archive-mirror",
                STORES[1],
            ]
            + ["--allow-insecure-api"] * (not secure),
            capture_output=True,
            text=True,
            check=False,
        )
        assert not r.returncode, r.stderr
        LEDGER, ISSUER = (
            bytes.fromhex(json.loads(Path("c/admin/ledger.json").read_text())["id"]),
            new_key(bytes.fromhex(Path("c/admin/issuer.key").read_text())),
        )
        self.token = secure and Path("c/admin/admin.token").read_text().strip()
        if secure:
            self.tls = ssl.create_default_context(cafile="c/admin/ca.pem")
            self.tls.verify_flags = 0
        before()
        self.start(*self.witnesses, *self.nodes)
        self.wait()

    def start(self, *names):
        for it in names:
            log = open(it + ".log", "a")
            self.procs[it] = sp.Popen(
                [self.exe, "node", "-c", f"{DIR}/c/{it}/node.toml"],
                stdout=log,
                stderr=log,
                env=dict(os.environ, **self.env(it)),
            )
            PROCS.append(self.procs[it])

    def wait(self):
        need(
            lambda: all(self.call(n, "/readyz")[0] == 200 for n in range(self.n)), 60, "the nodes to be ready"
        )

    def kill(self, *names):
        for it in names:
            self.procs[it].kill()
            self.procs[it].wait()

    def dead(self):
        return {
            it: [l for l in Path(it + ".log").read_text().splitlines()][-6:]
            for it, p in self.procs.items()
            if p.poll() is not None
        }

    def rss(self):
        return [
            int(Path(f"/proc/{self.procs[it].pid}/statm").read_text().split()[1]) >> 8
            if self.procs[it].poll() is None
            else None
            for it in self.nodes
        ]

    def environment(self):
        urls = ",".join(f"http{'s' * self.secure}://127.0.0.1:{7400 + n}" for n in self.live())
        env = dict(os.environ, TOLLGATE_ADMIN_DIR="c/admin", TOLLGATE_ENDPOINTS=urls)
        if self.secure:
            env.update(TOLLGATE_CA="c/admin/ca.pem", TOLLGATE_TOKEN_FILE="c/admin/admin.token")
        return env

    def live(self):
        return [int(it[1:]) for it in self.nodes if it in self.procs and self.procs[it].poll() is None]

    def cli(self, *words, timeout=150, env=None):
        """The exit status, or None after `timeout`, and the two outputs."""
        env = dict(self.environment(), **env or {})
        p = sp.Popen([BIN, *words], env=env, text=True, stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.PIPE)
        PROCS.append(p)
        try:
            out, err = p.communicate(timeout=timeout)
            return p.returncode, out.strip(), err.strip()
        except sp.TimeoutExpired:
            p.kill()
            return None, *(it.strip() for it in p.communicate())

    def must(self, *words, **more):
        code, out, err = self.cli(*words, **more)
        assert code == 0, (words, code, out, err)
        return out

    def survey(self):
        def read():
            out = self.cli("status", "--json", timeout=30)[1]
            return out.startswith("{") and "shards" in (it := json.loads(out)) and it

        return need(read, 60, "the status")

    def show(self):
        s = self.survey()
        nodes = (f"{it['name']}:{it['replicas']}/{it['memory']['used_bytes'] >> 20}M" for it in s["nodes"])
        say(
            f"{len(s['shards'])} shards; replicas/memory", *nodes, f"; {len(s['moves'])} moving,",
            f"{s['moves_left']} left, settled {s['settled']};", count(it["kind"] for it in s["alarms"]),
        )  # fmt: skip
        return s

    def settle(self, seconds=90):
        need(lambda: self.survey()["settled"], seconds, "the planner to settle")
        return self.show()

    def fill(self, coins, n=0):
        """Mints about so many coins, or fewer if the ledger is full. Returns the answers."""
        s, answers = Stream(self, n), []
        while 2048 * answers.count("accepted") < coins and "ledger_full" not in answers:
            answers += s.codes([make([], [(ME, 1)] * 2048) for _ in range(16)])
        s.close()
        return count(answers)

    def call(self, n, path, body=None, token=None, timeout=25, method=None):
        try:
            c = (
                http.client.HTTPSConnection("127.0.0.1", 7400 + n, timeout=timeout, context=self.tls)
                if self.secure
                else http.client.HTTPConnection("127.0.0.1", 7400 + n, timeout=timeout)
            )
            c.request(
                method or ("POST" if body else "GET"),
                path,
                body and json.dumps(body),
                {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json"}
                if self.secure
                else {},
            )
            r = c.getresponse()
            text = r.read()
            c.close()
            return r.status, json.loads(text) if text[:1] == b"{" else {"text": text.decode()}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": type(error).__name__}

    def ask(self, n, path, body=None, **more):
        r = self.call(n, path, body, **more)[1]
        return r.get("status") or r.get("code")

    def submit(self, n, p, **more):
        return self.ask(n, "/v1/payments", {"encoded": p.raw.hex()}, **more)

    def status(self, n, p, **more):
        return self.ask(n, "/v1/payments/" + p.id.hex(), **more)

    def coin(self, n, c, **more):
        return self.ask(n, f"/v1/coins/{c[0].hex()}:{c[1]}?owner={c[2].hex()}&amount={c[3]}", **more)

    def channel(self, n):
        options = [
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.max_receive_message_length", 1 << 26),
            ("grpc.max_reconnect_backoff_ms", 300),
        ]
        if self.secure:
            return grpc.secure_channel(
                f"127.0.0.1:{7400 + n}",
                grpc.ssl_channel_credentials(Path("c/admin/ca.pem").read_bytes()),
                options,
            )
        return grpc.insecure_channel(f"127.0.0.1:{7400 + n}", options)

    def accept(self, payments, n=0):
        left, s = list(payments), Stream(self, n)

        def send():
            left[:] = [p for p, f in zip(left, s.ask(left)) if f.result(40)[0] != "accepted"]
            return not left

        need(send, 90, "payments to be accepted")
        s.close()
        return [c for p in payments for c in p.outs]


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, data):
    return bytes([number << 3 | 2]) + varint(len(data)) + data if data else b""


def fields(b):
    at, out = 0, []

    def number():
        nonlocal at
        n = shift = 0
        while True:
            n |= (b[at] & 127) << shift
            shift += 7
            at += 1
            if b[at - 1] < 128:
                return n

    while at < len(b):
        key = number()
        size = {1: 8, 5: 4}.get(key & 7) or number()
        if key & 7:
            out.append((key >> 3, b[at : at + size]))
            at += size
        else:
            out.append((key >> 3, size))
    return out


NAMES = {
    2: {1: "accepted"},
    3: {1: "accepted", 2: "not_found", 4: "expired", 5: "maybe_lost"},
    4: {1: "unspent", 2: "spent_or_missing", 3: "not_found", 5: "maybe_lost"},
}


class Stream:
    """One `Ask` call. Each request gets a future of (code, input, time)."""

    def __init__(self, c, n, token=None):
        self.open, self.out, self.tags, self.error, self.channel = (
            {},
            queue.Queue(),
            itertools.count(1),
            None,
            c.channel(n),
        )
        self.call = self.channel.stream_stream("/tollgate.v1.Tollgate/Ask")(
            iter(self.out.get, None),
            metadata=[("authorization", "Bearer " + (token or c.token))] if c.secure else None,
        )
        thread(self.read)

    def read(self):
        try:
            for message in self.call:
                for group in (dict(fields(g)) for k, g in fields(message) if k == 1):
                    tags = group.pop(1)
                    ((kind, answer),) = group.items()
                    ((case, detail),) = fields(answer)
                    detail = dict(fields(detail))
                    result = (
                        NAMES[kind].get(case) or detail[1].decode(),
                        detail.get(2) if (kind, case) == (2, 2) else None,
                        now(),
                    )
                    for (tag,) in struct.iter_unpack("<Q", tags):
                        self.open.pop(tag).set_result(result)
            self.error = "closed"
        except grpc.RpcError as e:
            self.error = "grpc " + e.code().name
            self.details = e.details()
        self.fail()

    def fail(self):
        try:
            while True:
                self.open.popitem()[1].set_result((self.error, None, now()))
        except KeyError:
            pass

    def ask(self, payments=(), ids=(), coins=()):
        futures, batch, size = [], [], 0

        def tags(items):
            ts = [next(self.tags) for _ in items]
            fs = [Future() for _ in ts]
            self.open.update(zip(ts, fs))
            futures.extend(fs)
            return struct.pack(f"<{len(ts)}Q", *ts)

        for i, p in enumerate(payments):
            batch.append(p.raw)
            size += len(p.raw)
            if size > 1 << 20 or i == len(payments) - 1:
                self.out.put(
                    field(1, tags(batch))
                    + field(2, struct.pack(f"<{len(batch)}I", *map(len, batch)))
                    + field(3, b"".join(batch))
                )
                batch, size = [], 0
        for at in range(0, len(ids), 8192):
            self.out.put(field(4, tags(part := ids[at : at + 8192])) + field(5, b"".join(part)))
        for at in range(0, len(coins), 8192):
            self.out.put(
                field(6, tags(part := coins[at : at + 8192]))
                + field(7, b"".join(struct.pack(">32sH32sQ", *c) for c in part))
            )
        if self.error:
            self.fail()
        return futures

    def codes(self, *a, **k):
        return [f.result(60)[0] for f in self.ask(*a, **k)]

    def close(self):
        self.out.put(None)
        self.call.cancel()
        self.channel.close()
