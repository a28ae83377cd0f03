# Takes about 10 s.
"""A shop signs the refund of a sale by itself, while another of its programs refunds that sale through the index.
The control leaves out the first of these."""

from labs.services import *

c = Cluster().init().start()
index = Server().start()
shop, buyer = SecretKey.generate(), SecretKey.generate()
coins = c.mint((buyer, 100), (shop, 100)).payment.coins
sale = c.send(Payment.transfer(coins[:1], [Output.to(shop.address, 100)]), buyer).payment
need(lambda: index.balance(shop) == 200, 30, "sale at the index")
item = {"from": shop.address, "key": "refund", "refund": {"payment": sale.id}}
bodies = need(lambda: index.ask(item)[1].get("results", [{}])[0].get("bodies"), 60, "body")
offered = Payment.decode(bytes.fromhex(bodies[0]["body"]))
spare = [it for it in (coins[1], sale.coins[0]) if it not in offered.inputs]
need(lambda: len(spare) == 1, 0, "spare coin")
c.send(offered, shop)
if not CONTROL:
    c.send(Payment.transfer(spare, offered.outputs, offered.reference), shop)
verdict((refunded := index.balance(buyer)) > 100, f"{refunded} of a sale of 100 are refunded")
