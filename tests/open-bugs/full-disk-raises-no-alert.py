# Takes about 80 s.
# May not show: a busy machine raises other alerts.
"""A node's disk fills, so it sheds every replica, and its zone can no longer repair a loss. Some alert of deploy/alerts.yml
must at least be pending. The control leaves the disk alone."""

from labs.wallets import *

c = Cluster(nodes=6).init()
disk = DIR + "/a/m4"
os.rename(disk, "m4")
os.mkdir(disk)
sp.run(["mount", "-t", "tmpfs", "-o", "size=4g", "none", disk], check=True)
sp.run(["cp", "-a", "m4/.", disk], check=True)
c.start()
tg("wallet", "new", quiet=True)
status = lambda: json.loads(tg("status", "--json", quiet=True).out)
kinds = lambda: sorted({it["kind"] for it in status()["alarms"]})
if not CONTROL:
    sp.run(["mount", "-o", "remount,size=300m", disk], check=True)
    need(lambda: "disk_nearly_full" in kinds(), 60, "alarm")
    time.sleep(10)
need(lambda: status()["settled"], 120, "settled cluster")
job = lambda name, ports, **more: {
    "job_name": name,
    "scheme": "https",
    "tls_config": {"ca_file": c.admin + "/ca.pem"},
    "static_configs": [{"targets": [f"127.0.0.1:{it}" for it in ports]}],
    **more,
}
jobs = [
    job(
        "tollgate",
        range(7400, 7406),
        authorization={"credentials_file": token("prometheus", "--scope", "metrics")},
    ),
    job("tollgate-witness", range(7420, 7423)),
]
json.dump(
    {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [SRC + "/deploy/alerts.yml"],
        "scrape_configs": jobs,
    },
    open("p.yml", "w"),
)
PROCS.append(
    sp.Popen(
        [
            "prometheus",
            "--config.file=p.yml",
            "--storage.tsdb.path=metrics",
            "--web.listen-address=127.0.0.1:9090",
        ],
        stderr=sp.DEVNULL,
        process_group=0,
    )
)
ask = lambda path: c.call("http://127.0.0.1:9090", "/api/v1/" + path)[1].get("data", {})
need(lambda: sum(it["health"] == "up" for it in ask("targets").get("activeTargets", [])) == 9, 60, "scrapes")
time.sleep(10)
seen = []
for _ in range(6):
    tg("wallet", "mint", 5, quiet=True)
    time.sleep(5)
    seen.append({it["labels"]["alertname"] for it in ask("alerts")["alerts"]})
# A busy machine raises the alerts on slowness by itself.
lasting = {it for it in set.intersection(*seen[-3:]) if "Slow" not in it}
say("alarms:", kinds(), "; alerts that are pending or firing:", sorted(lasting))
verdict("disk_nearly_full" in kinds() and not lasting, "a disk is full, and no alert is even pending")
