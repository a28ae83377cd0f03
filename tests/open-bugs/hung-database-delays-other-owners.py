# Takes about 105 s.
"""Two PostgreSQL servers divide the owners, and the second freezes. A back end asks for a transfer of each server's owner in one
request, as the Rust SDK does with calls made at the same time. `control`: the second server is killed instead."""

from labs.services import *

c, servers = Cluster().init().start(), [Postgres(5432).start(), Postgres(5433).start()]
index = Server(",".join(it.url for it in servers)).start()
sound, hung, payee = key_in(0, 2), key_in(1, 2), SecretKey.generate()
c.mint((sound, 1000), (hung, 1000))
index.balance(sound)
index.balance(hung)


def seconds_to_pay(key, *owners):
    began, items = (
        time.time(),
        [
            {"from": it.address, "key": key, "to": [{"address": payee.address, "amount": "1"}]}
            for it in owners
        ],
    )
    while time.time() < began + 30:
        result = index.ask(*items)[1].get("results", [{}])[0]
        if result.get("state") == "sign":
            c.send(Payment.decode(bytes.fromhex(result["bodies"][0]["body"])), sound)
            break
    return round(time.time() - began, 1)


say("before:", seconds_to_pay("before", sound, hung), "s")
servers[1].crash() if CONTROL else servers[1].signal(signal.SIGSTOP)
time.sleep(30)
alone, together = (
    [seconds_to_pay(f"alone {n}", sound) for n in range(5)],
    [seconds_to_pay(f"together {n}", sound, hung) for n in range(5)],
)
say("the sound server's owner is paid in", alone, "s by itself, and in", together, "s beside the other owner")
verdict(sorted(together)[2] > 4, "a hung database delays the transfers of another database's owner")
