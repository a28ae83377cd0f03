"""The files in deploy/ and the runbook fit the binary."""

import re
import shutil
import ssl
import subprocess

import httpx
from conftest import ROOT, Cluster

from tollgate import SecretKey

RULES = (ROOT / "deploy/alerts.yml").read_text()
WITNESS_PORTS = 2000


def test_every_metric_and_label_that_an_alert_names_exists(cluster: Cluster) -> None:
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
    named = set(re.findall(r"tollgate_\w+", RULES))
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
