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
    assert_firing(series, critical, warning, "3m", tmp_path)


def index(*ready: int | None) -> dict[str, str]:
    """A process that is `None` gives no metrics."""
    series = {}
    for number, it in enumerate(ready):
        labels = f'{{job="tollgate-index", instance="{number}"}}'
        series[f"up{labels}"] = f"{int(it is not None)}x40"
        if it is not None:
            series[f"tollgate_index_ready{labels}"] = f"{it}x40"
    return series


def of_database(name: str, *values: int) -> dict[str, str]:
    """What each process says of one database."""
    return {
        f'tollgate_index_{name}{{database="2", instance="{n}"}}': f"{it}x40" for n, it in enumerate(values)
    }


def answers(served: int, refused: int) -> dict[str, str]:
    counts = {200: served, 503: refused}
    return {f'tollgate_index_responses_total{{status="{key}"}}': f"0+{it}x40" for key, it in counts.items()}


@pytest.mark.parametrize(
    ("series", "critical", "warning"),
    [
        ({}, None, None),
        (index(1, 1) | of_database("lag_seconds", 6, 6) | answers(99, 1), None, None),
        (index(1, None), None, "TollgateIndexProcessDown"),
        (index(1, 0), None, "TollgateIndexProcessDown"),
        (index(None, None), "TollgateIndexUnavailable", "TollgateIndexProcessDown"),
        (index(None, 0), "TollgateIndexUnavailable", "TollgateIndexProcessDown"),
        (of_database("database_up", 0, 0), "TollgateIndexDatabaseDown", None),
        (of_database("database_up", 0, 1) | answers(3, 1), None, "TollgateIndexRefusing"),
        (of_database("lag_seconds", 90, 91), "TollgateIndexBehind", None),
        # One process's clock is ahead.
        (of_database("lag_seconds", 90, 2), None, None),
        ({'tollgate_index_failures_total{task="settle"}': "0+3x40"}, None, "TollgateIndexTaskFailing"),
        # It has recovered.
        ({'tollgate_index_failures_total{task="settle"}': "0+3x4 12x36"}, None, None),
    ],
)
def test_an_alert_of_the_index_is_critical_only_if_no_process_can_serve_some_owners(
    series: dict[str, str], critical: str | None, warning: str | None, tmp_path: Path
) -> None:
    assert_firing(series | {'up{job="tollgate"}': "1x40"}, critical, warning, "8m", tmp_path)


def assert_firing(
    series: dict[str, str], critical: str | None, warning: str | None, after: str, tmp_path: Path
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
        "promql_expr_test": [{"expr": query, "eval_time": after, "exp_samples": firing}],
    }
    suite = {"rule_files": [str(ROOT / "deploy/alerts.yml")], "evaluation_interval": "15s", "tests": [test]}
    (tmp_path / "test.yml").write_text(json.dumps(suite))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
