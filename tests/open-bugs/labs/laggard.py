"""On top of secure.py: a needed replica that catches up over a narrow link."""

import hashlib
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from labs.secure import *

OWNER = new_key()


def bulk(c, mints, outputs=2048, at=0):
    """So many mints, one after the other from four threads. Each takes 40 bytes of the log for an output."""
    key, ledger = (
        Ed25519PrivateKey.from_private_bytes(bytes.fromhex(open(c.admin + "/issuer.key").read())),
        bytes.fromhex(c.client.ledger.id),
    )

    def send():
        for _ in range(mints // 4):
            body = struct.pack(">BBBBHH8sI", 1, 1, 0, 0, 0, outputs, os.urandom(8), soon()) + b"".join(
                os.urandom(32) + (1).to_bytes(8) for _ in range(outputs)
            )
            signed = body + key.sign(b"\x23tollgate/payment/v1" + ledger + hashlib.sha256(body).digest())
            need(
                lambda signed=signed: c.ask(at, "/v1/payments", body={"encoded": signed.hex()}) == "accepted",
                40,
                "ack of a wide mint",
            )

    for it in [background(send) for _ in range(4)]:
        it.join()


def narrow(c, source, target, mbit):
    """Caps what one node sends to another, whichever of them has dialled."""
    sp.run(
        [
            "sh",
            "-ec",
            f"""ip link set lo mtu 1500 gso_max_segs 1; tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit
        tc qdisc add dev lo parent 1:1 pfifo limit 40
        tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport {c.peer(target)} 0xffff flowid 1:1
        tc filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport {c.peer(source)} 0xffff flowid 1:1""",
        ],
        check=True,
        stderr=sp.DEVNULL,
    )


def needed_laggard(*flags):
    """One shard. m2 misses 50 MB of its log, and comes back over 12 Mbit/s just as m1 dies. Also returns eight coins."""
    c = (
        Cluster(top="archive_interval_s = 600", cluster="replicas_per_node = 1\ngrace_s = 600")
        .init(*flags)
        .start()
    )
    need(lambda: c.call(0, "/v1/restartable")[0] == 200, 60, "settled cluster")
    coins = c.mint(*[(OWNER, 1)] * 8).coins
    c.kill("m2")
    c.use(0)
    bulk(c, 600)
    bulk(c, 1200, outputs=1)
    time.sleep(2)
    c.kill("m1")
    narrow(c, "m0", "m2", 12)
    c.start("m2", wait=False)
    return c, coins
