"""A secure `tollgate up` cluster in a network namespace of its own."""

import atexit
import glob
import json
import os
import re
import shutil
import ssl
import subprocess as sp
import sys
import tempfile
import time
import urllib.error
import urllib.request as ur
from pathlib import Path

if not os.environ.get("OWN_NET"):
    os.execvpe(
        "unshare", ["unshare", "--net", sys.executable, "-B", "-u"] + sys.argv, {**os.environ, "OWN_NET": "1"}
    )
sp.run(["ip", "link", "set", "lo", "up"], check=True)
T = os.path.abspath(os.environ["TOLLGATE_BIN"]) + "/tollgate"
SRC = os.path.abspath(os.environ.get("TOLLGATE_SRC", "."))
CONTROL = "control" in sys.argv
W = tempfile.mkdtemp()
os.chdir(W)
procs = []
ENV = {k: v for k, v in os.environ.items() if not k.startswith("TOLLGATE_") and "proxy" not in k.lower()}


def end():
    for p in procs:
        try:
            os.killpg(p.pid, 9)
        except OSError:
            pass
    time.sleep(1)
    shutil.rmtree(W, True)


atexit.register(end)


def hook(*a):
    sys.__excepthook__(*a)
    end()
    os._exit(2)


sys.excepthook = hook


def start(cmd, log):
    with open(log, "w") as out:
        procs.append(sp.Popen(cmd, stdout=out, stderr=sp.STDOUT, env=ENV, start_new_session=True))
    return procs[-1]


up = start([T, "up", "--secure"], "up.log")
while "Ready" not in Path("up.log").read_text():
    assert up.poll() is None, Path("up.log").read_text()
    time.sleep(0.2)
LOG = Path("up.log").read_text()
PID = {l.split()[0]: int(l.split()[-1]) for l in LOG.splitlines() if re.search(r" pid \d+$", l)}
A = os.path.dirname(glob.glob(W + "/**/admin.token", recursive=True)[0])
ADMIN = Path(A + "/admin.token").read_text().strip()
N = "https://127.0.0.1:7400"
INDEX = re.search(r"https?://[\w.]+:11400", LOG)[0]
ENV.update(TOLLGATE_ENDPOINTS=N, TOLLGATE_CA=A + "/ca.pem", TOLLGATE_TOKEN_FILE=A + "/admin.token")
CTX = ssl.create_default_context(cafile=A + "/ca.pem")
CTX.verify_flags = 0
OPEN = ur.build_opener(ur.ProxyHandler({}), ur.HTTPSHandler(context=CTX))


def tg(*a):
    return sp.run([T, *a], env=ENV, text=True, stdout=sp.PIPE, check=True).stdout.strip()


def call(url, token=None, method=None, body=None, timeout=10):
    h = {"content-type": "application/json", **({"authorization": "Bearer " + token} if token else {})}
    try:
        r = OPEN.open(
            ur.Request(url, None if body is None else json.dumps(body).encode(), h, method=method),
            timeout=timeout,
        )
    except urllib.error.HTTPError as e:
        r = e
    except (OSError, ValueError) as e:
        return 0, repr(e)
    return r.status, r.read().decode(errors="replace")
