"""The merchant that sdk/amid_faults.py runs."""

import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from tollgate import Client, Index, Output, Payment, PaymentRequest, SecretKey

SHOPS = 8
client, index = Client(deadline_s=120), Index(deadline_s=120)
issuer, until_closed = SecretKey.load(os.environ["ISSUER_KEY"]), threading.Thread(target=sys.stdin.read)


def sell(shop: SecretKey) -> None:
    index.set_webhook(shop.address, os.environ["WEBHOOK_URL"])
    sales: list[str] = []
    while until_closed.is_alive():
        order = PaymentRequest(client.ledger.id, shop.address, 5, str(len(sales)))
        sale = Payment.mint([Output(shop.public, 5)], reference=order.reference.encode())
        client.submit(sale.sign(client.ledger, issuer))
        sales.append(sale.id)
        paid = index.wait_for_invoice(order, timeout_s=0)
        assert paid and paid.id == sale.id
        assert sorted(it.id for it in index.history(shop.address)) == sorted(sales)
        assert index.balance(shop.address) == 5 * len(sales)
        os.write(1, f"{sale.id}\n".encode())


until_closed.start()
with ThreadPoolExecutor(SHOPS) as pool:
    list(pool.map(sell, [SecretKey.generate() for _ in range(SHOPS)]))
