# Takes about 25 s.
"""Two merchants have signed tokens of one key. One waits for 256 invoices at the index. The other asks for its balance.
`control`: each has a key of its own."""

from labs.secure import *

c = Cluster().init().start()
c.index()
busy, other = new_key(), new_key()
c.mint((other, 5))
for name in "one", "two":
    tg(
        "credential",
        "register",
        name,
        "--scope",
        "pay,feed",
        "--key",
        tg("credential", "new-key", name + ".key").out,
    )
sign = lambda name, owner: (
    tg(
        "credential",
        "sign",
        "--key-file",
        name + ".key",
        "--ledger",
        c.client.ledger.id,
        "--owner",
        owner.address,
    ).out
)
first, second = sign("one", busy), sign("two" if CONTROL else "one", other)
need(
    lambda: of(busy, "balance", token=first)[0] == of(other, "balance", token=second)[0] == 200, 20, "answer"
)


def wait(n):
    while True:
        of(busy, f"payments?reference={n}&wait_for_match=true&timeout_s=60", token=first, timeout=70)
        time.sleep(0.05)


for n in range(256):
    background(wait, n)
    time.sleep(0.01)
time.sleep(3)
answers = [
    time.sleep(0.3) or of(other, "balance", token=second)[1].get("code", "answered") for _ in range(30)
]
verdict(answers.count("answered") < 15, f"the other merchant is shut out: {count(answers)}")
