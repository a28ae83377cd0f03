"""Prometheus evaluates deploy/alerts.yml on the series that an incident leaves."""

import json
import subprocess
from pathlib import Path

import pytest
from conftest import ROOT

REFUSALS = {'tollgate_responses_total{reason="ledger_full", instance="0"}': "0+5x20"}


def nodes(*up: int) -> dict[str, str]:
    return {f'up{{job="tollgate", instance="{number}"}}': f"{it}x20" for number, it in enumerate(up)}


def full(*nodes: int) -> dict[str, str]:
    return {f'tollgate_full{{instance="{number}"}}': f"{it}x20" for number, it in enumerate(nodes)}


@pytest.mark.parametrize(
    ("series", "critical", "warning"),
    [
        (nodes(1, 1, 1), None, None),
        (nodes(1, 1, 0), None, "TollgateNodeDown"),
        (nodes(1, 0, 0), "TollgateManyNodesDown", "TollgateNodeDown"),
        # A survivor that cannot check the token refuses to be scraped.
        (nodes(0, 0, 0), "TollgateManyNodesDown", "TollgateNodeDown"),
        # Service discovery has dropped them all.
        (nodes(), "TollgateManyNodesDown", None),
        (nodes(1, 1, 1) | REFUSALS | full(0, 0, 0), None, "TollgateQuotaReached"),
        (nodes(1, 1, 1) | REFUSALS | full(0, 0, 1), "TollgateLedgerFull", None),
    ],
)
def test_an_alert_is_critical_only_if_payments_fail_for_everybody(
    series: dict[str, str], critical: str | None, warning: str | None, tmp_path: Path
) -> None:
    firing = [
        {"labels": f'{{alertname="{name}", severity="{severity}"}}', "value": 1}
        for name, severity in [(critical, "critical"), (warning, "warning")]
        if name
    ]
    query = 'max by (alertname, severity) (ALERTS{alertstate="firing"})'
    test = {
        "interval": "15s",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": query, "eval_time": "3m", "exp_samples": firing}],
    }
    suite = {"rule_files": [str(ROOT / "deploy/alerts.yml")], "evaluation_interval": "15s", "tests": [test]}
    (tmp_path / "test.yml").write_text(json.dumps(suite))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
