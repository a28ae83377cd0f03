"""The files in deploy/ and the runbook fit the binary."""

import json
import re
import shutil
import ssl
import subprocess
from pathlib import Path

import httpx
from conftest import BINARY, ROOT, Cluster

from tollgate import SecretKey

RULES = (ROOT / "deploy/alerts.yml").read_text()
PANELS = json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]
QUERIES = [
    target["expr"].replace("$__rate_interval", "1m") for panel in PANELS for target in panel["targets"]
]
WITNESS_PORTS = 2000


def test_every_metric_and_label_that_an_alert_or_the_dashboard_names_exists(cluster: Cluster) -> None:
    cluster.mint(SecretKey.generate(), 1)
    token = (cluster.admin / "admin.token").read_text().strip()
    host, port = cluster.endpoints[0].rsplit(":", 1)
    page = "".join(
        httpx.get(
            f"{endpoint}/metrics",
            headers={"Authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=cluster.admin / "ca.pem"),
            trust_env=False,
            timeout=60,
        ).text
        for endpoint in [*cluster.endpoints, f"{host}:{int(port) + WITNESS_PORTS}"]
    )
    # test_chart.py checks those of the index.
    dashboard = "\n".join(it for it in QUERIES if "tollgate_index_" not in it)
    for selector in re.findall(r'\w+="\w+"', dashboard):
        assert selector in page
    for label in set(", ".join(re.findall(r"by \((.*?)\)", dashboard)).split(", ")):
        assert f'{label}="' in page
    named = set(re.findall(r"tollgate_(?!index_)\w+", RULES + dashboard))
    assert named and named <= set(re.findall(r"^tollgate_\w+", page, re.MULTILINE))
    for selector in re.findall(r'phase="\w+"', RULES):
        assert selector in page
    # A reason shows only once it has been given.
    for reason in re.findall(r'reason=("\w+")', RULES):
        assert reason in (ROOT / "crates/protocol/payment/src/messages.rs").read_text()


def test_the_runbook_has_an_entry_for_each_alert_and_alarm() -> None:
    kinds = (
        (ROOT / "crates/core/directory/src/status.rs")
        .read_text()
        .split("pub enum AlarmKind")[1]
        .split("}")[0]
    )
    alarms = [re.sub(r"\B([A-Z])", r"_\1", kind).lower() for kind in re.findall(r"\n    (\w+),", kinds)]
    runbook = (ROOT / "docs/runbook.md").read_text()
    assert sorted(re.findall(r"^### (\w+)$", runbook, re.MULTILINE)) == sorted(alarms)
    alerts = re.findall(r"^\| `(Tollgate\w+)` \| \S", runbook, re.MULTILINE)
    assert sorted(alerts) == sorted(re.findall(r"alert: (\w+)", RULES))


def test_prometheus_accepts_the_rules_and_the_configuration() -> None:
    assert shutil.which("promtool"), "install promtool, which comes with Prometheus"
    for check in (["rules", "alerts.yml"], ["config", "--syntax-only", "prometheus.yml"]):
        subprocess.run(["promtool", "check", *check], cwd=ROOT / "deploy", check=True)


def test_prometheus_accepts_the_dashboards_queries(tmp_path: Path) -> None:
    rules = [{"record": f"query_{number}", "expr": query} for number, query in enumerate(QUERIES)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.yml"], check=True)


def test_the_binary_knows_every_flag_of_the_units() -> None:
    units = "".join(unit.read_text() for unit in ROOT.glob("deploy/*.service")).replace("\\\n", "")
    commands = re.findall(r"^ExecStart=\S+ (.*)", units, re.MULTILINE)
    assert len(commands) == units.count("[Service]") > 0
    for command in commands:
        subprocess.run([BINARY, *command.split(), "--help"], check=True, stdout=subprocess.DEVNULL)
