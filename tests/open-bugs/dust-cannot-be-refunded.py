# Takes about 40 s.
"""A wallet has a sale in 2,048 small coins, beside others like them, and refunds all of it. `control`: the sale has 2,000 coins."""

from labs.secure import *

c = Cluster().init().start()
c.index()
buyer, amounts = new_key(), [1] + [2] * (1999 if CONTROL else 2047)
UNITS = sum(amounts)
tg("wallet", "new", "--wallet", "shop")
shop = SecretKey.load("shop/key")
coins = c.mint((buyer, UNITS)).coins
c.mint(*[(shop, 2)] * 2000)
c.send(sale := Payment.transfer(coins, [Output.to(shop.address, it) for it in amounts], expiry=soon()), buyer)
c.mint(*[(shop, 2)] * 2000)
balance(shop)
tries = [tg("wallet", "refund", sale.id, "--wallet", "shop", must=False)]
if not tries[0].ok:
    tries.append(tg("wallet", "refund", sale.id, "--wallet", "shop", must=False))
verdict(
    balance(buyer) != UNITS and not any("merge" in it.text or "consolidate" in it.text for it in tries),
    "a refund that the wallet can afford fails, with no advice",
)
