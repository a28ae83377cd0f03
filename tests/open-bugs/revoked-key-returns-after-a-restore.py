# Takes about 25 s.
"""A restore forgets which keys were revoked. The key is registered again, and a token that it signed before its revocation
reads payments. With `control`, there is no restore."""

from labs.secure import *

c = Cluster().init().start()
shop = new_key()
mint = c.mint((shop, 100))
register = [
    "credential",
    "register",
    "platform",
    "--scope",
    "pay,feed",
    "--key",
    tg("credential", "new-key", "platform.key").out,
]
tg(*register)
signed = tg(
    "credential",
    "sign",
    "--key-file",
    "platform.key",
    "--ledger",
    c.client.ledger.id,
    "--owner",
    shop.address,
).out
reads = lambda: c.call(0, f"/v1/payments/{mint.id}/record", token=signed)[0] == 200
need(reads, 10, "working token")
tg("credential", "revoke", "platform")
need(lambda: not reads(), 1, "revocation")
if not CONTROL:
    c.archived()
    time.sleep(11)
    c.kill(*c.nodes)
    new = need(lambda: c.found(tg("restore", "plan", "--retire")), 0, "restore")
    c.kill()
    c = new.start()
tg(*register, must=False)
verdict(
    until(reads, 15),
    "a revoked key is registered again, and a token from before its revocation reads a payment",
)
