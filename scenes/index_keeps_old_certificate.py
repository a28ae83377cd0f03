"""The index goes on showing a certificate that has been renewed. control: the same files, at their node."""

import ssl
import time

from shop_lab import CONTROL, Cluster, need, spawn, tg, verdict

c = Cluster().init().start()
spawn("index.log", "index", "--tls-certificate", "a/m0/api.pem", "--tls-key", "a/m0/api.key")
need(lambda: c.call("https://127.0.0.1:11400", "/v1/index", "none")[0] == 200, 30, "index")
shown = lambda: ssl.get_server_certificate(("127.0.0.1", c.port if CONTROL else 11400))
before = shown()
tg("node", "renew", "a/m0")
time.sleep(10)
verdict(shown() == before, "the old certificate is still shown after 10 s")
