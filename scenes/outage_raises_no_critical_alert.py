"""Two of three nodes die. Real Prometheus with deploy/alerts.yml raises no critical alert. Control: two witnesses die instead."""

import json
import os
import signal
import sys
import time
from pathlib import Path

from access_lab import CONTROL, PID, SRC, A, N, call, start, tg

token = tg("credential", "issue", "prometheus", "--scope", "metrics")
job = lambda name, port, **more: dict(
    job_name=name,
    scheme="https",
    tls_config={"ca_file": A + "/ca.pem"},
    static_configs=[{"targets": [f"127.0.0.1:{port + i}" for i in range(3)]}],
    **more,
)
wport = next(p for p in (9400, 10400) if call(f"https://127.0.0.1:{p}/metrics")[0] == 200)
config = json.dumps(
    {
        "global": {"scrape_interval": "15s", "evaluation_interval": "5s"},
        "rule_files": [SRC + "/deploy/alerts.yml"],
        "scrape_configs": [
            job("tollgate", 7400, authorization={"credentials": token}),
            job("tollgate-witness", wport),
        ],
    },
)
Path("p.yml").write_text(config)
start(
    ["prometheus", "--config.file=p.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090"],
    "p.log",
)
prom = lambda path: call("http://127.0.0.1:9090/api/v1/" + path)[1]
began = time.time()
while prom("targets").count('"health":"up"') < 6:
    assert time.time() - began < 60, prom("targets")
    time.sleep(1)
victims = [n for n in PID if n.startswith("witness" if CONTROL else "node")][1:]
assert len(victims) == 2, PID
for n in victims:
    os.kill(PID[n], signal.SIGSTOP)
began = time.time()
while time.time() - began < 170:
    time.sleep(15)
    alerts = {
        (a["labels"]["alertname"], a["labels"]["severity"], a["state"])
        for a in json.loads(prom("alerts"))["data"]["alerts"]
    }
    code, text = call(N + "/metrics", token)
    print(
        int(time.time() - began),
        "s: /metrics",
        code,
        text[:60] if code != 200 else "",
        "readyz",
        call(N + "/readyz")[0],
        sorted(alerts),
    )
    if any(a[1:] == ("critical", "firing") for a in alerts):
        print("a critical alert fires")
        sys.exit(0)
print("BUG: every shard has been down for 170 s, and no critical alert fires")
sys.exit(1)
