# Takes about 55 s.
"""A frozen payer stalls no other. A list of 3,000 payments goes to `submitAll`. One in 200 is by a frozen payer, and the last is not.
The control leaves out the freeze."""

from labs.sdks import *
from labs.wallets import *

CHOSEN = ["python"]
from tollgate import Client, Output, Payment

c = Cluster().init().start()
c.index()
authority, frozen, other, payee = new_key(), new_key(), new_key(), new_key().address
authority.save("authority.key")
register("GBP", "--freeze-authority", authority.address)
client, lists = Client(), {}
for name in CHOSEN:
    payers = [other if n % 200 else frozen for n in range(1000)]
    coins = [coin for _ in range(3) for coin in mint([(it.address, 5) for it in payers], "GBP")]
    lists[name] = (
        Sdk(name),
        [
            Payment.transfer([it], [Output.to(payee, 5, "GBP")]).sign(client.ledger, other, frozen)
            for it in coins
        ],
    )
if not CONTROL:
    tg("freeze", frozen.address, "--asset", "GBP", "--key", "authority.key", quiet=True)
began, took = time.time(), {}
for sdk, payments in lists.values():
    sdk.submit(payments)
while len(took) < len(lists) and time.time() < began + 45:
    took |= {
        name: round(time.time() - began, 1)
        for name, (_, it) in lists.items()
        if name not in took and client.is_accepted(it[-1].id)
    }
    time.sleep(0.2)
for name in lists:
    say(
        f"{name}: the last payment, by a payer who is not frozen, is",
        f"accepted after {took[name]} s" if name in took else "not accepted after 45 s",
    )
late = [name for name in lists if took.get(name, 45) > 15]
verdict(late, "a frozen payer's payments stall the rest of a list " + ", ".join(late))
