"""A secure cluster with the index, PostgreSQL and clocks that can be shifted."""

import atexit
import collections
import dataclasses
import glob
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import struct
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

CONTROL, BEGAN, PROCS = "control" in sys.argv, time.time(), []
DIR = os.path.realpath(tempfile.mkdtemp(prefix="lab"))
os.chdir(DIR)
A, M = DIR + "/store-a", DIR + "/store-b"
PG = (sorted(glob.glob("/usr/lib/postgresql/*/bin")) or [""])[-1]


def clean():
    for p in PROCS:
        p.kill()
        p.wait()


def leave(code):
    clean()
    os._exit(code)


atexit.register(clean)
signal.signal(signal.SIGTERM, lambda *_: leave(2))
count, soon = lambda it: dict(collections.Counter(it)), lambda: int(time.time()) + 95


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
        leave(2)
    return value


def verdict(is_bug, text):
    say("BUG:" if is_bug else "ok, it is not so that", text)
    leave(int(bool(is_bug)))


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def spawn(log, *words, exe=None, env=None):
    f = open(log, "a")
    PROCS.append(
        sp.Popen(
            [exe or T, *map(str, words)],
            stdout=f,
            stderr=f,
            stdin=sp.DEVNULL,
            env={**os.environ, **(env or {})},
        )
    )
    return PROCS[-1]


def tg(*words, exe=None):
    d = sp.run(
        [exe or T, *map(str, words)],
        text=True,
        stdin=sp.DEVNULL,
        capture_output=True,
        timeout=200,
        check=False,
    )
    if d.returncode:
        say("cannot tell: tollgate", *words, "failed\n" + (d.stdout + d.stderr)[-1500:])
        leave(2)
    return d.stdout.strip()


def token(name, *flags):
    open(name + ".token", "w").write(text := tg("credential", "issue", name, *flags))
    return text


def token_of(name, key):
    return token(name, "--scope", "pay,feed", "--owner", key.address)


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
            "authorization": "Bearer " + (token or open(os.environ["TOLLGATE_TOKEN_FILE"]).read().strip()),
        }
        c.request(
            method or ("POST" if body else "GET"),
            path,
            body if isinstance(body, bytes) or not body else json.dumps(body),
            headers,
        )
        r = c.getresponse()
        text = r.read()
        c.close()
        return r.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": type(error).__name__}


class Cluster:
    def __init__(self, name="a", port=7400, nodes=3, top="", cluster=""):
        self.name, self.port, self.procs, self.admin, self.top, self.cluster = (
            name,
            port,
            {},
            f"{DIR}/{name}/admin",
            top,
            cluster,
        )
        self.nodes, self.witnesses, self.env, self.stores = (
            [f"m{n}" for n in range(nodes)],
            ["w0", "w1", "w2"],
            {},
            (A, M),
        )
        entry = lambda kind, it, n: (
            f'[[{kind}]]\nname="{it}"\nzone="z{int(it[1:]) % 3}"\napi_listen="127.0.0.1:{port + n}"\npeer_listen="127.0.0.1:{port + 50 + n}"\n'
        )
        text = f"{top}\n[cluster]\n{cluster}\n" + "".join(
            entry("nodes", it, n) + "cores=2\n" for n, it in enumerate(self.nodes)
        )
        open(f"{name}.toml", "w").write(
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
            self.stores[0],
            "--archive-mirror",
            self.stores[1],
        )
        Cluster.issuer = SecretKey.load(self.admin + "/issuer.key")
        return self

    def start(self, *names, wait=True):
        os.environ.update(
            TOLLGATE_ENDPOINTS=",".join(f"https://127.0.0.1:{self.port + n}" for n in range(len(self.nodes))),
            TOLLGATE_ADMIN_DIR=self.admin,
            TOLLGATE_CA=self.admin + "/ca.pem",
            TOLLGATE_TOKEN_FILE=self.admin + "/admin.token",
        )
        is_first, names = not names, names or self.witnesses + self.nodes
        for it in names:
            self.procs[it] = spawn(
                f"{self.name}-{it}.log",
                "node",
                "-c",
                f"{DIR}/{self.name}/{it}/node.toml",
                env=self.env.get(it, {}),
            )
        if wait:
            need(
                lambda: all(self.call(int(it[1:]), "/readyz")[0] == 200 for it in names if it[0] == "m"),
                90,
                "ready nodes",
            )
        if is_first:
            token("index", "--scope", "pay,feed", "--no-rate-limit")
            self.client = Client()
            time.sleep(1)
        return self

    def kill(self, *names):
        for it in names or self.procs:
            self.procs[it].kill()
        for it in names or self.procs:
            self.procs[it].wait()

    def call(self, n, path, **more):
        return call(self.port + n, path, ca=self.admin + "/ca.pem", **more)

    def archived(self):
        need(
            lambda: all(
                self.call(n, "/v1/node")[1].get("spool_records") == 0 for n in range(len(self.nodes))
            ),
            120,
            "upload",
        )

    def send(self, payment, *keys):
        self.client.submit(signed := payment.sign(self.client.ledger, *keys))
        return signed

    def minting(self, outputs):
        return Payment.mint([Output.to(key.address, amount) for key, amount in outputs], expiry=soon())

    def mint(self, *outputs):
        return self.send(self.minting(outputs), self.issuer)


class Server:
    """One process of the index."""

    def __init__(self, database="index/", *flags, port=11400):
        self.database, self.flags, self.port, self.url = database, flags, port, f"http://127.0.0.1:{port}"

    def start(self, wait=True, env=None):
        self.p = spawn(
            f"index{self.port}.log",
            "index",
            "--token-file",
            "index.token",
            "--database",
            self.database,
            "--listen",
            f"127.0.0.1:{self.port}",
            "--allow-webhooks-to",
            "127.0.0.1/32",
            *self.flags,
            env=env,
        )
        if wait:
            need(lambda: call(self.port, "/v1/index")[0] == 200, 60, "index")
        return self

    def kill(self):
        self.p.kill()
        self.p.wait()

    def log(self):
        return open(f"index{self.port}.log").read()

    def get(self, key, what, **more):
        return call(self.port, f"/v1/owners/{key.address}/{what}", **more)

    def balance(self, key):
        return int(need(lambda: self.get(key, "balance?wait_for=now")[1].get("balance"), 60, "balance"))

    def ask(self, *items, **more):
        return call(self.port, "/v1/transfers", body={"transfers": list(items)}, **more)

    def transfers(self, token=None, **more):
        return Transfers(Client(token=token), Index(self.url, token=token), **more)

    def resident_mib(self):
        return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{self.p.pid}/status").read())[1]) // 1024


class Postgres:
    def __init__(self, port=5432, standby_of=None):
        self.port, self.dir, self.p = port, f"{DIR}/pg{port}", None
        self.url = f"postgres://postgres@127.0.0.1:{port}/postgres?sslmode=disable"
        self.user = {"user": 65534, "group": 65534}
        os.chmod(DIR, 0o755)
        os.mkdir(self.dir, 0o700)
        os.chown(self.dir, 65534, 65534)
        PROCS.append(self)
        words = (
            [
                "/pg_basebackup",
                "-h",
                "127.0.0.1",
                "-p",
                str(standby_of.port),
                "-U",
                "postgres",
                "-R",
                "-N",
                "-c",
                "fast",
                "-D",
            ]
            if standby_of
            else ["/initdb", "--no-sync", "--auth=trust", "-U", "postgres", "--locale=C"]
        )
        sp.run(
            [PG + words[0], *words[1:], self.dir],
            check=True,
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
            **self.user,
        )

    def start(self):
        def is_up():
            if not self.p or self.p.poll() is not None:
                log = open(f"pg{self.port}.log", "a")
                self.p = sp.Popen(
                    [
                        PG + "/postgres",
                        "-D",
                        self.dir,
                        "-p",
                        str(self.port),
                        "-k",
                        self.dir,
                        "--dynamic_shared_memory_type=mmap",
                        "--max_connections=200",
                    ],
                    stdout=log,
                    stderr=log,
                    **self.user,
                )
            return self.sql("select 1") == "1"

        need(is_up, 60, "PostgreSQL")
        return self

    def sql(self, text, database="postgres"):
        return sp.run(
            [
                PG + "/psql",
                "-h",
                self.dir,
                "-p",
                str(self.port),
                "-U",
                "postgres",
                "-d",
                database,
                "-Atc",
                text,
            ],
            text=True,
            stdout=sp.PIPE,
            stderr=sp.STDOUT,
            check=False,
        ).stdout.strip()

    def signal(self, number):
        """To the server and its own children."""
        if not self.p or self.p.poll() is not None:
            return
        self.p.send_signal(signal.SIGSTOP)
        for it in sp.run(
            ["ps", "-o", "pid=", "--ppid", str(self.p.pid)], text=True, capture_output=True, check=False
        ).stdout.split():
            try:
                os.kill(int(it), number)
            except ProcessLookupError:
                pass
        self.p.send_signal(number)

    def crash(self):
        self.signal(signal.SIGKILL)
        self.wait()

    def kill(self):
        self.signal(signal.SIGCONT)
        if self.p:
            self.p.send_signal(signal.SIGQUIT)

    def wait(self):
        if self.p:
            self.p.wait()


class Clock:
    """The wall clock of the processes that are given `env`. It needs a C compiler."""

    SOURCE = """#include <fcntl.h>
    #include <stdlib.h>
    #include <sys/mman.h>
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    static volatile long zero, *by = &zero;
    __attribute__((constructor)) static void map(void) { by = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SHIFT"), O_RDONLY), 0); }
    int clock_gettime(clockid_t id, struct timespec *t) {
        int r = syscall(SYS_clock_gettime, id, t);
        if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) t->tv_sec += *by;
        return r;
    }"""

    def __init__(self, name="clock"):
        sp.run(
            ["cc", "-shared", "-fPIC", "-o", name + ".so", "-x", "c", "-"],
            input=self.SOURCE,
            text=True,
            check=True,
        )
        open(name, "wb").write(bytes(8))
        self.env = {"LD_PRELOAD": f"{DIR}/{name}.so", "SHIFT": f"{DIR}/{name}"}

    def shift(self, seconds):
        with open(self.env["SHIFT"], "r+b") as f:
            f.write(struct.pack("q", seconds))


def signer(cluster, name="platform"):
    """Registers a key, and gives a function that signs tokens with it."""
    tg(
        "credential",
        "register",
        name,
        "--scope",
        "pay,feed",
        "--key",
        tg("credential", "new-key", name + ".key"),
    )
    time.sleep(1.5)
    return lambda owner, life="15min": tg(
        "credential",
        "sign",
        "--key-file",
        name + ".key",
        "--ledger",
        cluster.client.ledger.id,
        "--owner",
        owner.address,
        "--valid-for",
        life,
    )


def key_in(database, databases, partition=None):
    """A new owner whose money lies in this database, and in this partition of a PostgreSQL server."""
    while True:
        public = bytes.fromhex((key := SecretKey.generate()).public)
        if public[0] * databases // 256 == database and partition in (None, public[4] % 8):
            return key
