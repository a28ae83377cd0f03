# Takes about 80 s.
# May not show: it depends on timing.
"""Two processes serve one PostgreSQL database. A merchant with 40,000 small coins pays out its balance at the second process.
Meanwhile wallets of the same partition make small transfers at the first. `control`: they make them at the second too."""

import random

from labs.services import *

c, pg = Cluster().init().start(), Postgres().start()
first, second = Server(pg.url).start(), Server(pg.url, "--api-only", port=11401).start()
merchant, bank, wallets = key_in(0, 1, 0), SecretKey.generate(), [key_in(0, 1, 0) for _ in range(48)]
for _ in range(20):
    c.mint(*[(merchant, 1)] * 2000)
c.mint(*[(it, 10**6) for it in wallets])
second.balance(merchant)
small, paid = (second if CONTROL else first).transfers(), []


def shop(wallet):
    while True:
        time.sleep(random.uniform(0, 0.5))
        try:
            paid.append(small.transfer(wallet, bank.address, 1, key=os.urandom(8).hex()))
        except InDoubt:
            pass


for it in wallets:
    background(shop, it)
time.sleep(3)
began, before = time.time(), len(paid)
try:
    outcome = second.transfers().transfer(merchant, bank.address, 40_000, key="settlement")
except InDoubt as error:
    outcome = error
took = time.time() - began
say(f"after {took:.0f} s, beside {(len(paid) - before) / took:.0f} small transfers a second:", outcome)
say("the merchant has", second.get(merchant, "balance?wait_for=now")[1].get("coins"), "coins")
verdict(took > 30, "small transfers at another process have held up the merchant's for over 30 s")
