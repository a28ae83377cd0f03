# Takes about 20 s.
# May not show: it depends on timing.
"""A shop has 2,048 small coins. With an ordinary token, it sends four requests of 200 KB, each of which names one transfer 1,000
times. The documented limit is 256 requests. `control`: the transfer needs only one coin."""

from labs.services import *

c = Cluster().init().start()
index = Server().start()
shop, payee = SecretKey.generate(), SecretKey.generate()
shop_token = token_of("shop", shop)
c.mint(*[(shop, 1)] * 2048)
index.balance(shop)
item = {
    "from": shop.address,
    "key": "rent",
    "to": [{"address": payee.address, "amount": "1" if CONTROL else "2048"}],
}
need(lambda: index.ask(item, token=shop_token)[1].get("results", [{}])[0].get("state") == "sign", 30, "body")
before, body, sizes = index.resident_mib(), json.dumps({"transfers": [item] * 1000}), []


def ask():
    connection = http.client.HTTPConnection("127.0.0.1", index.port, timeout=80)
    connection.request(
        "POST",
        "/v1/transfers",
        body,
        {"authorization": "Bearer " + shop_token, "content-type": "application/json"},
    )
    try:
        answer = connection.getresponse()
        sizes.append((answer.status, answer.getheader("content-length")))
    except (OSError, http.client.HTTPException) as error:
        sizes.append(repr(error))
    time.sleep(3)


for it in [background(ask) for _ in range(4)]:
    it.join()
say(f"requests of {len(body)} bytes got", sizes)
say(f"the index's peak memory went from {before} to {index.resident_mib()} MiB")
verdict(
    index.resident_mib() - before > 1024,
    "four small requests of one token have taken over 1 GiB, which is the limit for all connections",
)
