"""Payments and freeze orders, written from the manual."""

import hashlib
import http.client
import json
import os
import random
import ssl
import struct
import threading
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

TRANSFER, MINT, REDEEM, SEIZE = range(4)
sha = lambda b: hashlib.sha256(b).digest()
code = lambda asset: asset.encode().ljust(8, b"\0")


def address(key):
    five = [1] + [int(f"{int.from_bytes(key, 'big') << 4:0260b}"[at : at + 5], 2) for at in range(0, 260, 5)]
    check = 1
    for value in [3] * 4 + [0] + [ord(c) & 31 for c in "toll"] + five + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for n, g in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            check ^= g * (top >> n & 1)
    return "toll1" + "".join(
        "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[it]
        for it in five + [(check ^ 0x2BC830A3) >> 5 * n & 31 for n in range(5, -1, -1)]
    )


class Key:
    def __init__(self, seed=None):
        self.seed = seed or os.urandom(32)
        self.secret = Ed25519PrivateKey.from_private_bytes(self.seed)
        self.owner = self.secret.public_key().public_bytes_raw()
        self.address = address(self.owner)
        self.policy = b"\1" + self.owner

    @staticmethod
    def read(path):
        return Key(bytes.fromhex(open(path).read().strip()))

    def save(self, path):
        open(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), "w").write(self.seed.hex() + "\n")
        return path

    def sign(self, ledger, digest):
        return self.secret.sign(b"\x23tollgate/payment/v1" + ledger + digest)

    def proof(self, ledger, digest):
        return self.policy + b"\0\1" + self.sign(ledger, digest)


class Payment:
    """An input is (parent, index, owner, amount, asset), and an output (owner, amount, asset)."""

    def __init__(
        self,
        ledger,
        kind,
        inputs,
        outputs,
        last=None,
        follow=False,
        life=300,
        reference=b"",
        key=bytes(16),
        founder=None,
    ):
        self.kind, self.inputs, self.outputs, self.last, self.expiry = (
            kind,
            inputs,
            outputs,
            last,
            int(time.time()) + life,
        )
        assets = [it[-1] for it in inputs + outputs]
        version = 2 if kind == SEIZE or any(key) or any(assets) else 1
        body = struct.pack(
            ">BBBBHHQI",
            version,
            kind,
            follow,
            len(reference),
            len(inputs),
            len(outputs),
            random.getrandbits(39),
            self.expiry,
        )
        body += b"".join(
            p + struct.pack(">H", n) + o.owner + struct.pack(">Q", a) for p, n, o, a, _ in inputs
        )
        body += b"".join(o.owner + struct.pack(">Q", a) for o, a, _ in outputs) + reference
        self.body = body = body + (key + b"".join(map(code, assets)) if version == 2 else b"")
        digest = sha(body)
        self.raw_id = (inputs[0][0] if follow else digest)[:2] + digest[2:28] + body[16:20]
        self.id = self.raw_id.hex()
        signers = ([] if kind == SEIZE else list(dict.fromkeys(it[2] for it in inputs))) + [last] * bool(last)
        is_founder = not last or founder and last.owner == founder.owner
        if is_founder and all(isinstance(it, Key) for it in signers):
            rest = b"".join(it.sign(ledger, digest) for it in signers)
        else:
            rest = (
                b"tollgate/proof/1"
                + bytes(4)
                + (bytes(32) if is_founder else last.owner)
                + b"".join(it.proof(ledger, digest) for it in signers)
            )
            rest += bytes(-len(rest) % 64)
        self.encoded = (body + rest).hex()
        self.coins = [(self.raw_id, n, *it) for n, it in enumerate(outputs)]


def order(ledger, signer, asset, serial, action, owners, reference=""):
    owners = sorted({it.owner for it in owners})
    text = reference.encode()
    digest = sha(
        b"tollgate/freeze/v1"
        + code(asset)
        + struct.pack(">IBI", serial, action == "thaw", len(text))
        + text
        + b"".join(owners)
    )
    return {
        "order": {
            "asset": asset,
            "serial": serial,
            "action": action,
            "reference": reference,
            "owners": [it.hex() for it in owners],
        },
        "proof": signer.proof(ledger, digest).hex(),
    }


kept = threading.local()


def call(cluster, n, path, body=None, token=None, method=None, timeout=15):
    """Like Cluster.call, on a connection that the thread keeps."""
    links, port = kept.__dict__, cluster.port + n
    for is_new in (port not in links, True):
        try:
            if is_new:
                trust = ssl.create_default_context(cafile=cluster.admin + "/ca.pem")
                trust.verify_flags = 0
                links[port] = http.client.HTTPSConnection("127.0.0.1", port, context=trust, timeout=timeout)
            links[port].request(
                method or ("POST" if body else "GET"),
                path,
                body and json.dumps(body),
                {"content-type": "application/json", "authorization": "Bearer " + (token or cluster.token)},
            )
            answer = links[port].getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text[:1] in (b"{", b"[") else {}
        except (OSError, http.client.HTTPException) as error:
            links.pop(port, None)
            if is_new or isinstance(error, TimeoutError):
                return 0, {"code": type(error).__name__}


def submit(cluster, payment, n=0, token=None):
    status, answer = call(cluster, n, "/v1/payments", {"encoded": payment.encoded}, token)
    return "accepted" if status == 200 else answer.get("code")
