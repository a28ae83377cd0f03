# Takes about 60 s.
# May not show: it depends on timing.
"""One shop, with an ordinary token for its own address, keeps 96 requests of 1,000 refunds under way. The documented limit is 256.
Another shop, in another database, makes one transfer at a time. `control`: the first shop's requests have plain transfers instead."""

from labs.services import *

c = Cluster().init().start()
index = Server().start()
shop, other, buyer = key_in(0, 4), key_in(3, 4), SecretKey.generate()
shop_token, other_token = token_of("shop", shop), token_of("other", other)
c.mint((other, 10**6))
sale = c.mint((shop, 10**6))
index.balance(shop)
transfers = index.transfers(other_token, deadline_s=20)
transfers.transfer(other, buyer.address, 1, key="first")
terms = (
    {"to": [{"address": buyer.address, "amount": "1"}]}
    if CONTROL
    else {"refund": {"payment": sale.id, "amount": "1", "address": buyer.address}}
)
body = json.dumps(
    {"transfers": [{"from": shop.address, "key": f"ticket {n}", **terms} for n in range(1000)]}
).encode()


def ask():
    while True:
        if call(index.port, "/v1/transfers", shop_token, body, timeout=80)[0] != 200:
            time.sleep(1)


balances = []


def look():
    while True:
        began = time.time()
        status = index.get(other, "balance", token=other_token)[0]
        balances.append((status, time.time() - began))
        time.sleep(0.5)


for _ in range(96):
    background(ask)
time.sleep(5)
background(look)
times, end = [], time.time() + 35
while time.time() < end and index.resident_mib() < 5000:
    began = time.time()
    try:
        transfers.transfer(other, buyer.address, 1, key=f"rent {len(times)}")
        times.append(time.time() - began)
        time.sleep(1)
    except InDoubt as error:
        times.append(float("inf"))
        say("the other shop:", error)
began = time.time()
c.mint((buyer, 1))
say(f"a payment that is sent straight to the nodes takes {time.time() - began:.1f} s")
say("the other shop's transfers took", [round(it, 1) for it in times], "s")
say(
    "its balances:",
    count(it[0] for it in balances),
    f"and the slowest took {max(it[1] for it in balances):.1f} s. The index has used {index.resident_mib()} MiB",
)
verdict(max(times) > 10, "one shop's refunds have held up a transfer of another shop for over 10 s")
