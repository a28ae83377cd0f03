# Takes about 30 s.
"""A firewall that rejects cuts m1 off. m3 was drained, and is now removed. Its certificate is then shown to m0 and to m1.
`control`: the firewall drops."""

import socket
import struct

from labs.secure import *

c = Cluster(nodes=4).init().start()
c.use(0, 2)
ids = {it["name"]: it["id"] for it in c.survey()["nodes"]}
tg("node", "drain", "m3")
c.kill("m3")
time.sleep(2)


def takes_it(name):
    """Asks for a link, as m3 would."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain("a/m3/node.pem", "a/m3/node.key")
    address = f"127.0.0.1:{c.peer('m3')}".encode()
    hello = (
        b"\0"
        + bytes.fromhex(c.client.ledger.id)
        + struct.pack("<III", ids["m3"], ids[name], len(address))
        + address
    )
    with tls.wrap_socket(socket.create_connection(("127.0.0.1", c.peer(name)), 5)) as link:
        link.sendall(struct.pack("<HHI", 1, 999, len(hello)) + hello)
        reply = link.recv(1000)[8:]
    say(name, "says", "welcome" if reply[:1] == b"\1" else reply[5:])
    return reply[:1] == b"\1"


need(lambda: takes_it("m0") and takes_it("m1"), 5, "handshake before the removal")
c.cut(
    [("m1", it) for it in c.nodes + c.witnesses if it != "m1"], "drop" if CONTROL else "reject with tcp reset"
)
time.sleep(3)
if not tg("node", "remove", "m3", must=False).ok:
    verdict(False, "the removal succeeds")
time.sleep(10)
need(lambda: not takes_it("m0"), 5, "refusal by m0")
verdict(
    takes_it("m1"), "10 s after `node remove` has succeeded, a running node takes the removed certificate"
)
