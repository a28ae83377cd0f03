"""The HTTP API does what its OpenAPI description says, and what the vectors say."""

import json
import ssl
import subprocess
import sys
from pathlib import Path

import httpx
from conftest import ROOT, Cluster

from tollgate import Output, Payment


def test_schemathesis_finds_no_fault(cluster: Cluster) -> None:
    command: list[str | Path] = [Path(sys.executable).with_name("schemathesis")]
    command += ["--config-file", ROOT / "sdk/python/schemathesis.toml"]
    command += ["run", f"{cluster.endpoints[0]}/v1/openapi.json", "--checks", "all"]
    command += [
        "--tls-verify",
        cluster.admin / "ca.pem",
        "--header",
        f"Authorization: Bearer {cluster.token}",
    ]
    subprocess.run(command, cwd=cluster.folder, check=True)


def post(cluster: Cluster, submission: object, path: str = "payments") -> httpx.Response:
    return httpx.post(
        f"{cluster.endpoints[0]}/v1/{path}",
        json=submission,
        headers={"Authorization": f"Bearer {cluster.token}"},
        verify=ssl.create_default_context(cafile=cluster.admin / "ca.pem"),
        timeout=30,
        trust_env=False,
    )


def test_a_payment_can_be_spelled_out(cluster: Cluster) -> None:
    owner = cluster.issuer.public
    mint = Payment.mint([Output(owner, 2**64 - 1)], reference=b"hi").sign(
        cluster.client().ledger, cluster.issuer
    )
    fields = {
        "kind": "mint",
        "placement": "scatter",
        "nonce": str(mint.payment.nonce),
        "expiry": mint.payment.expiry,
        "outputs": [{"owner": owner, "amount": "18446744073709551615"}],
        "reference": "6869",
        "signatures": [mint.signatures[0].hex()],
    }
    assert post(cluster, {"fields": fields}).json() == {"id": mint.id, "status": "accepted"}


def test_a_node_rejects_each_invalid_vector_with_its_code(cluster: Cluster) -> None:
    for vector in json.loads((ROOT / "docs/vectors.json").read_text())["invalid"]:
        response = post(cluster, {"encoded": vector["encoded"]})
        assert (response.status_code, response.json()["code"]) == (422, vector["code"]), vector["name"]


def test_only_a_long_batch_is_too_large(cluster: Cluster) -> None:
    payment = {"encoded": "09"}
    too_long = post(cluster, {"payments": [payment] * 16_385}, "batches")
    assert (too_long.status_code, too_long.json()["code"]) == (413, "too_large")
    assert post(cluster, {"payments": [payment] * 16_384}, "batches").status_code == 200
    malformed: list[object] = [{"payments": 7}, {"payments": None}, {"payments": [7]}, {}, [], "payments"]
    for batch in malformed:
        assert post(cluster, batch, "batches").status_code in (400, 422), batch
