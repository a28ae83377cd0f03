"""With no token, one address holds 2,000 connections to the index, each with 380 kB of unfinished headers. Control: the same at a node."""

import os
import re
import resource
import socket
import subprocess as sp
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from access_lab import CONTROL, CTX, INDEX, PID, N, call

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
while call(INDEX + "/v1/index")[0] != 200:
    time.sleep(0.3)
url, pid = (
    (N, next(iter(PID.values())))
    if CONTROL
    else (INDEX, re.search(r"pid=(\d+)", sp.getoutput("ss -ltnp sport = :11400"))[1])
)
use = lambda: (
    int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10,
    len(os.listdir(f"/proc/{pid}/fd")),
)


def hold(_):
    try:
        s = socket.create_connection(("127.0.0.1", int(url.rsplit(":")[-1])), 0.5)
        if url.startswith("https"):
            s = CTX.wrap_socket(s, server_hostname="127.0.0.1")
        s.sendall(b"GET /v1/index HTTP/1.1\r\nHost: x\r\nCookie: " + b"a" * 380_000)
        return s
    except OSError:
        pass


before = use()
held = list(ThreadPoolExecutor(32).map(hold, range(2000)))
time.sleep(1)
after = use()
print("MiB and files before", before, "after", after)
if after[1] - before[1] > 1536:
    print("BUG: no limit on anonymous connections or their memory")
    sys.exit(1)
