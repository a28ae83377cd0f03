"""The Helm chart's pods form a cluster. They run here as plain processes, with folders in place of their mounts."""

import json
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import yaml
from conftest import BINARY, ROOT, free_first_port

from tollgate import Client, Output, Payment, SecretKey

HELM = shutil.which("helm") or ROOT / "target/tools/bin/helm"
MEMBERS = {
    key: [{"name": f"{zone}-{suffix}", "zone": zone} for zone in ("east", "west", "north")]
    for key, suffix in (("nodes", "1"), ("witnesses", "w"))
}


def render(folder: Path) -> list[Any]:
    (folder / "values.json").write_text(json.dumps({"image": "tollgate:test", **MEMBERS}))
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
