#!/usr/bin/env python3
"""Runs a merchant against an index on SQLite, and another on PostgreSQL, while those fail. Run it through with-cluster.

A merchant sells until its standard input closes, and fails at any wrong answer. It sets its webhooks to WEBHOOK_URL, and
prints the ID of each sale. Every fault is followed by sales, and every sale must be delivered.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from tempfile import TemporaryDirectory

PATIENCE_S = 120
PAUSE_S = 1
SALES_AFTER_EACH_FAULT = 10
# PostgreSQL refuses to run as root.
AS_NOBODY = ["--reuid=65534", "--regid=65534", "--clear-groups"] if os.geteuid() == 0 else []

delivered: set[str] = set()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        # The index may be killed amid a delivery.
        with suppress(OSError, ValueError, TypeError):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            delivered.add(event["data"]["payment"]["id"])
            self.send_response_only(204)
            self.end_headers()


class Server:
    def __init__(self, folder: Path, command: list[str], kill: signal.Signals) -> None:
        self.folder, self.command, self.kill = folder, ["setpriv", "--pdeathsig", kill.name, *command], kill
        self.start()

    def start(self) -> None:
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(self.command, cwd=self.folder, stdout=log, stderr=log)

    def crash(self) -> None:
        self.process.send_signal(self.kill)
        self.process.wait()

    @contextmanager
    def down(self) -> Iterator[None]:
        self.crash()
        yield
        self.start()

    def pause(self) -> None:
        """While it is stopped it reaps no children, so their IDs stay theirs."""
        pid = self.process.pid
        os.kill(pid, signal.SIGSTOP)
        os.waitid(os.P_PID, pid, os.WSTOPPED)
        children = list(
            filter(lambda it: parent_of(it) == pid, map(int, filter(str.isdigit, os.listdir("/proc"))))
        )
        for child in children:
            os.kill(child, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        for each in [*children, pid]:
            os.kill(each, signal.SIGCONT)


def parent_of(pid: int) -> int | None:
    with suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return None


def start_postgres(folder: Path) -> Server:
    path = os.pathsep.join([os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))])
    initdb, postgres = (shutil.which(it, path=path) or it for it in ("initdb", "postgres"))
    flags = ["--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "data"]
    subprocess.run(["setpriv", *AS_NOBODY, initdb, *flags], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["cp", "-a", "data", "empty"], cwd=folder, check=True)
    command = [*AS_NOBODY, postgres, "-D", "data", "--listen_addresses=", "--fsync=off", "-k", str(folder)]
    # That is an immediate shutdown, from which it must recover as from a crash.
    return Server(folder, command, signal.SIGQUIT)


def faults(folder: Path, index: Server, database: Server) -> Iterator[str]:
    with database.down():
        subprocess.run(["cp", "-a", "data", "old"], cwd=folder, check=True)
    yield "a kill of the database"
    database.pause()
    yield "a pause of the database"
    if index is not database:
        index.pause()
        yield "a pause of the index"
        index.crash()
        index.start()
        yield "a kill of the index"
    for disk in ("old", "empty"):
        with database.down():
            shutil.rmtree(folder / "data")
            (folder / disk).rename(folder / "data")
        yield f"an {disk} disk"


def trade(is_postgres: bool, webhook_url: str) -> None:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory(prefix="tollgate-")))
        folder.chmod(0o777)
        # This keeps the port from others while the index is down.
        port = stack.enter_context(socket.socket())
        port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port.bind(("127.0.0.1", 0))
        address, location, database = f"127.0.0.1:{port.getsockname()[1]}", "data/", None
        if is_postgres:
            database, location = start_postgres(folder), f"postgres://postgres@/postgres?host={folder}"
            stack.callback(database.crash)
        (folder / "empty").mkdir(exist_ok=True)
        flags = ["--listen", address, "--database", location, "--allow-webhooks-to", "127.0.0.1/32"]
        # Indexes that share a token would send each other's webhooks.
        binary = os.environ["TOLLGATE_BINARY"]
        issue = ["credential", "issue", f"index-{int(is_postgres)}", "--scope", "pay,feed", "--no-rate-limit"]
        (folder / "token").write_bytes(subprocess.check_output([binary, *issue]))
        index = Server(folder, [binary, "index", "--token-file", "token", *flags], signal.SIGKILL)
        stack.callback(index.crash)
        env = os.environ | {"TOLLGATE_INDEX": f"http://{address}", "WEBHOOK_URL": webhook_url}
        sales = stack.enter_context((folder / "sales").open("w"))
        merchant = stack.enter_context(
            subprocess.Popen(sys.argv[1:], env=env, stdin=subprocess.PIPE, stdout=sales)
        )
        stack.callback(merchant.kill)

        def sold() -> set[str]:
            return set((folder / "sales").read_text().split())

        def wait_for(what: str, has_happened: Callable[[], bool]) -> None:
            deadline = time.monotonic() + PATIENCE_S
            while not has_happened():
                if merchant.poll() or time.monotonic() > deadline:
                    raise AssertionError(f"no {what} on {location}:\n{(folder / 'log').read_text()[-5000:]}")
                time.sleep(0.1)

        def sell_after(fault: str) -> None:
            goal = len(sold()) + SALES_AFTER_EACH_FAULT
            wait_for(f"sales after {fault}", lambda: len(sold()) >= goal)

        sell_after("the start")
        for fault in faults(folder, index, database or index):
            sell_after(fault)
        merchant.communicate(timeout=PATIENCE_S)
        wait_for("good end", lambda: merchant.returncode == 0)
        wait_for("delivery of every sale", lambda: sold() <= delivered)
        print(
            len(sold()), "sales were seen once and delivered, on", "PostgreSQL" if is_postgres else "SQLite"
        )


if __name__ == "__main__":
    with ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as server, ThreadPoolExecutor() as pool:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        list(pool.map(trade, [False, True], [f"http://127.0.0.1:{server.server_port}/"] * 2))
        server.shutdown()
