"""The Helm chart's pods form a cluster. They run here as plain processes, with folders in place of their mounts."""

import json
import re
import shutil
import ssl
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import httpx
import yaml
from conftest import BINARY, ROOT, Cluster, free_first_port

from tollgate import Client, Index, Output, Payment, SecretKey

HELM = shutil.which("helm") or ROOT / "target/tools/bin/helm"
MEMBERS = {
    key: [{"name": f"{zone}-{suffix}", "zone": zone} for zone in ("east", "west", "north")]
    for key, suffix in (("nodes", "1"), ("witnesses", "w"))
}


def render(folder: Path, **values: Any) -> list[Any]:
    (folder / "values.json").write_text(json.dumps({"image": "tollgate:test", **MEMBERS, **values}))
    arguments: list[str | Path] = [
        ROOT / "deploy/helm/tollgate",
        "--values",
        folder / "values.json",
        "--kube-version",
        "1.34.0",
    ]
    subprocess.run([HELM, "lint", "--strict", *arguments], check=True)
    return list(yaml.safe_load_all(subprocess.check_output([HELM, "template", "pay", *arguments])))


def found_cluster(folder: Path, port: int) -> Path:
    text = ""
    for offset, (key, members) in zip((0, 2000), MEMBERS.items()):
        for api, member in enumerate(members, port + offset):
            addresses = {
                "host": "127.0.0.1",
                "api_listen": f"127.0.0.1:{api}",
                "peer_listen": f"127.0.0.1:{api + 1000}",
            }
            text += f"[[{key}]]\n" + "".join(
                f'{name} = "{value}"\n' for name, value in (member | addresses).items()
            )
    (folder / "cluster.toml").write_text(text)
    subprocess.run(
        [
            BINARY,
            "init",
            "--from",
            "cluster.toml",
            "--archive",
            folder / "a",
            "--archive-mirror",
            folder / "b",
        ],
        cwd=folder,
        check=True,
    )
    return folder / "tollgate-cluster"


def test_the_pods_form_a_cluster_and_leave_their_secrets_unchanged(tmp_path: Path) -> None:
    pods = [it["spec"]["template"]["spec"] for it in render(tmp_path) if it["kind"] == "StatefulSet"]
    port = free_first_port()
    cluster = found_cluster(tmp_path, port)
    secrets: dict[Path, bytes] = {}
    with ExitStack() as running:
        for pod in pods:
            name, (container,) = pod["volumes"][0]["secret"]["secretName"], pod["containers"]
            root = tmp_path / "pods" / name
            mounts = {it["name"]: Path(f"{root}{it['mountPath']}") for it in container["volumeMounts"]}
            for mount in mounts.values():
                mount.mkdir(parents=True)
            # A secret has no folders.
            for file in filter(Path.is_file, (cluster / name.removeprefix("pay-")).rglob("*")):
                secrets[Path(shutil.copy(file, mounts["settings"]))] = file.read_bytes()
            arguments = [f"{root}{it}" if it.startswith("/") else it for it in container["args"]]
            running.callback(
                running.enter_context(subprocess.Popen([BINARY, *arguments, "--set", "cores=2"])).kill
            )

        admin = cluster / "admin"
        token, issuer = (admin / "client.token").read_text(), SecretKey.load(admin / "issuer.key")
        with Client(f"https://127.0.0.1:{port}", token=token, ca=admin / "ca.pem", deadline_s=90) as client:
            client.submit(Payment.mint([Output(issuer.public, 1)]).sign(client.ledger, issuer))
    assert secrets == {file: file.read_bytes() for file in tmp_path.glob("pods/*/etc/tollgate/*")}


def index_set(folder: Path, **index: str) -> Any:
    archive = {"credentialsSecret": "s3", "serviceAccount": "archive", "claims": {"/mnt/archive": "payments"}}
    objects = render(folder, index={"enabled": True, **index}, archive=archive)
    (found,) = (it for it in objects if (it["kind"], it["metadata"]["name"]) == ("StatefulSet", "pay-index"))
    assert not re.search("archive|s3", json.dumps(found))
    return found["spec"]


def test_an_index_on_postgresql_gets_its_urls_and_no_volume(tmp_path: Path) -> None:
    spec = index_set(tmp_path, databasesSecret="urls")
    assert spec["template"]["spec"]["containers"][0]["envFrom"] == [{"secretRef": {"name": "urls"}}]
    assert not re.search('--database|"data"', json.dumps(spec))


def test_the_pod_of_the_index_serves_and_has_every_metric_that_is_named(
    cluster: Cluster, tmp_path: Path
) -> None:
    (container,) = index_set(tmp_path)["template"]["spec"]["containers"]
    settings, port, owner = tmp_path / "etc/tollgate", free_first_port(), SecretKey.generate()
    settings.mkdir(parents=True)
    node = next(cluster.admin.parent.glob("node*/api.pem")).parent
    for source, name in [
        (cluster.admin / "ca.pem", "ca.pem"),
        (cluster.admin / "admin.token", "token"),
        (node / "api.pem", "index.pem"),
        (node / "api.key", "index.key"),
    ]:
        shutil.copy(source, settings / name)
    line = "\n".join(container["args"]).replace("=/", f"={tmp_path}/")
    here = {f"0.0.0.0:{11400 + n}": f"127.0.0.1:{port + n}" for n in range(2)}
    for member, endpoint in zip(MEMBERS["nodes"], cluster.endpoints):
        here[f"https://pay-{member['name']}.default.svc:7400"] = endpoint
    for address, local in here.items():
        assert address in line
        line = line.replace(address, local)
    cluster.mint(owner, 7)

    ca, api = settings / "ca.pem", f"https://127.0.0.1:{port}"
    http = httpx.Client(verify=ssl.create_default_context(cafile=ca), trust_env=False, timeout=60)
    with http, subprocess.Popen([BINARY, *line.split("\n")]) as process, ExitStack() as running:
        running.callback(process.kill)
        with Index(api, token=cluster.admin_token, ca=ca, deadline_s=180) as index:
            assert index.balance(owner.address) == 7
        deadline, page = time.monotonic() + 180, ""
        # On a busy machine, one look may take too long.
        while (
            "lag_seconds{" not in page
            or http.get(api + container["readinessProbe"]["httpGet"]["path"]).is_error
        ):
            assert time.monotonic() < deadline, page
            with suppress(httpx.TransportError):
                page = http.get(f"https://127.0.0.1:{port + 1}/metrics").text
    for file in ("alerts.yml", "grafana.json"):
        for query in re.findall(r".*tollgate_index_.*", (ROOT / "deploy" / file).read_text()):
            for name in re.findall(r"tollgate_index_\w+", query):
                assert re.search(rf"^{name}\b", page, re.MULTILINE), name
            for label in set(re.findall(r"by \((\w+)\)", query)) - {"instance"}:
                assert f'{label}="' in page
            assert all(it in page for it in re.findall(r'status="\w+"', query))
