# Takes about 35 s.
"""An expired token gets nothing, and clocks may be wrong. One node's clock is ten minutes slow. A signed and a stored token
have expired. In the control the clock is right."""

from labs.services import *

clock, c = Clock(), Cluster()
c.env["m0"] = clock.env
c.init().start()
sign, shop = signer(c), SecretKey.generate()
sale = c.mint((shop, 100))
tokens = {
    "stored": token("shop", "--scope", "pay,feed", "--owner", shop.address, "--valid-for", "10s"),
    "signed": sign(shop, "10s"),
}
read = lambda n, text: c.call(n, f"/v1/payments/{sale.id}/record", token=text)[0]
need(
    lambda: all(read(n, it) == 200 for n in range(3) for it in tokens.values()),
    8,
    "answer to the live tokens",
)
clock.shift(0 if CONTROL else -600)
time.sleep(25)
answers = {kind: [read(n, it) for n in range(3)] for kind, it in tokens.items()}
say("15 s after their expiry, each node's answer to a request for the payment:", answers)
need(lambda: all(it[1:] == [401, 401] for it in answers.values()), 0, "refusal at the other nodes")
say("alarms:", [it["kind"] for it in c.call(1, "/v1/admin/status")[1].get("alarms", [])])
verdict(any(it[0] == 200 for it in answers.values()), "a node reads a payment back to an expired token")
