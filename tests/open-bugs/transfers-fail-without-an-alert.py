# Takes about 70 s.
"""Probes and alerts tell the truth. Every transfer fails, since the callers' process is --api-only on a PostgreSQL standby. Prometheus has
deploy/alerts.yml, and a pending alert counts. So does an index that refuses to start, or is not ready. The control has the primary."""

from labs.services import *

c, metrics = Cluster().init().start(), ("--metrics-listen", "127.0.0.1:11401")
shop, payee = SecretKey.generate(), SecretKey.generate()
c.mint(*[(shop, 100)] * 10)
primary = Postgres().start()
Server(primary.url, port=11500).start()
standby = Postgres(5433, standby_of=primary).start()
index = Server((primary if CONTROL else standby).url, "--api-only", *metrics)
index.start(wait=False)
BUG = "no transfer is paid, yet the index is ready and no alert is even pending"
if not until(lambda: call(index.port, "/readyz")[0] == 200, 30):
    say(index.log()[-300:])
    verdict(False, BUG)
json.dump(
    {
        "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
        "rule_files": [SRC + "/deploy/alerts.yml"],
        "scrape_configs": [
            {"job_name": "tollgate-index", "static_configs": [{"targets": ["127.0.0.1:11401"]}]}
        ],
    },
    open("prometheus.yml", "w"),
)
spawn(
    "prometheus.log",
    "--config.file=prometheus.yml",
    "--storage.tsdb.path=tsdb",
    "--web.listen-address=127.0.0.1:9090",
    exe="prometheus",
)
ask = lambda query: call(9090, "/api/v1/query?query=" + query)[1].get("data", {}).get("result")
need(lambda: ask("tollgate_index_ready"), 60, "scrape")
outcomes = []


def pay(n):
    try:
        index.transfers(deadline_s=50).transfer(shop, payee.address, 1, key=str(n))
        outcomes.append("paid")
    except TollgateError as error:
        outcomes.append(type(error).__name__)


for it in [background(pay, n) for n in range(8)]:
    it.join()
alerts = [name for it in ask("ALERTS") if "Index" in (name := it["metric"]["alertname"])]
say("transfers:", count(outcomes), "/readyz:", ready := call(index.port, "/readyz")[0], "alerts:", alerts)
say("the log ends:", index.log().strip().split("\n")[-1][:250])
verdict("paid" not in outcomes and ready == 200 and not alerts, BUG)
