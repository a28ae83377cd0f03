# Takes about 10 s.
"""The index's metrics are asked for with a made-up token. The control asks a node instead."""

from labs.services import *

c = Cluster().init().start()
Server("index/", "--metrics-listen", "127.0.0.1:11401").start()
ask = lambda: c.call(0, "/metrics", token="none") if CONTROL else call(11401, "/metrics", token="none")
status = need(lambda: ask()[0], 20, "answer")
verdict(status == 200, "metrics are served without a token")
