"""A token is revoked while one node is cut off from its peers. Long after `revoke` has returned, that node still answers the token's
GET /v1/ledger and, if grpcio is installed, GetLeaders. With `control`, the node is not cut off."""

import http.client
import re
import ssl
import subprocess
import time
from pathlib import Path

from lab import CONTROL, NEW, Cluster, cli, need, say, spawn, verdict

c = Cluster("c", 7400, own_hosts=True)
cli("init", "--from", "c.toml", "--out", "c", must=True)
for it in c.nodes + c.witnesses:
    c.procs[it] = spawn(f"{it}.log", "node", "-c", f"c/{it}/node.toml", "--secure")
tls = ssl.create_default_context(cafile="c/admin/ca.pem")
tls.verify_flags = 0


def get(n, path, token="none"):
    try:
        h = http.client.HTTPSConnection("127.0.0.1", 7400 + n, timeout=15, context=tls)
        h.request("GET", path, headers={"Authorization": "Bearer " + token})
        r = h.getresponse()
        return r.status, r.read().decode()[:90]
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)


def leaders(token):
    try:
        import grpc
    except ImportError:
        return "not asked"
    channel = grpc.secure_channel(
        "127.0.0.1:7400",
        grpc.ssl_channel_credentials(Path("c/admin/ca.pem").read_bytes()),
        [("grpc.enable_http_proxy", 0)],
    )
    try:
        return set(
            re.findall(
                rb"https://[\d.]+:\d{4}",
                channel.unary_unary("/tollgate.v1.Tollgate/GetLeaders")(
                    b"", timeout=5, metadata=[("authorization", "Bearer " + token)]
                ),
            )
        )
    except grpc.RpcError as error:
        return error.code()


def admin(*words):
    return subprocess.run(
        [
            NEW,
            *words,
            "--endpoints",
            "https://127.0.0.1:7401",
            "--ca",
            "c/admin/ca.pem",
            "--token-file",
            "c/admin/admin.token",
        ],
        text=True,
        stdout=subprocess.PIPE,
        check=True,
    ).stdout.strip()


need(lambda: all(get(n, "/readyz")[0] == 200 for n in range(3)), 60, "the nodes")
token = admin("credential", "issue", "shop")
need(lambda: get(0, "/v1/ledger", token)[0] == 200, 10, "the token to work")
if not CONTROL:
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,  # m0's peer address
        input="table ip t {\nchain c {\ntype filter hook input priority 0;\nip saddr 127.0.1.1 drop\nip daddr 127.0.1.1 drop\n}\n}\n",
    )
time.sleep(3)
say(admin("credential", "revoke", "shop"))
time.sleep(20)
say("at m1, the ledger:", get(1, "/v1/ledger", token))
say("at m0, a status:  ", get(0, "/v1/payments/" + "ff" * 32, token))
say("at m0, the ledger:", answer := get(0, "/v1/ledger", token))
say("at m0, GetLeaders:", leaders(token))
verdict(answer[0] == 200, "a token was served 20 s after its revocation had returned")
