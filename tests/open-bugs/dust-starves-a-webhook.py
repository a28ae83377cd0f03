# Takes about 110 s.
# May not show: it depends on timing.
"""A shop's receiver answers at once. It says 404 to payments that match no invoice, and 200 to the others.
A stranger pays the shop DUST times one unit. A customer then pays an invoice, and its webhook must come.

`control` has the receiver say 200 to the dust too."""

import http.server

from labs.stress import *

DUST, WAIT = 3000, 90
got, tries = {}, []


class Receiver(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_POST(self):
        payment = json.loads(self.rfile.read(int(self.headers["content-length"])))["data"]["payment"]
        is_known = payment["received"] != "1"
        tries.append(now())
        if is_known:
            got.setdefault(payment["id"], now())
        self.send_response(200 if is_known or CONTROL else 404)
        self.send_header("content-length", "0")
        self.end_headers()


http.server.ThreadingHTTPServer.request_queue_size = 256
thread(http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Receiver).serve_forever)
c = Cluster(3, secure=True, extra=lambda _: "cores=1\n")
shop = new_key()
token = issue(c, "index", "--scope", "pay,feed", "--no-rate-limit")
spawn(c, "index", "index", "--database", DIR + "/index/", "--allow-webhooks-to", "127.0.0.1/32", token=token)
hooks = f"/v1/owners/{shop.hex()}/webhooks"
need(
    lambda: index_call(hooks, c.token, {"url": "http://127.0.0.1:9000/"})[0] == 200,
    40,
    "the webhook to be set",
)


def delay_of_an_invoice(seconds):
    c.accept([p := make([], [(shop, 250)], ref=b"invoice")])
    began = now()
    return until(lambda: p.id.hex() in got, seconds) and got[p.id.hex()] - began


say(f"before the dust, an invoice's webhook took {delay_of_an_invoice(20):.1f} s")
c.accept([make([it], [(shop, 1)]) for it in mint(c, DUST, each=1000, amount=1)])
time.sleep(10)
delay = delay_of_an_invoice(WAIT)
say(
    f"after it, {f'it took {delay:.1f} s' if delay else 'none came'}; the receiver got {sum(it > now() - 20 for it in tries) / 20:.1f} tries a second"
)
say("the list says", [it.get("trouble") for it in index_call(hooks, c.token)[1].get("webhooks", [])])
verdict(
    delay is False,
    f"an invoice's webhook is not even tried within {WAIT} s, though its receiver answers at once",
)
