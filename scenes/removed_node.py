"""A node is drained and removed, and goes on running. The first argument chooses the check:
`witness` (the default): restarted, it is still let in by every witness.
`ready`: it says that it is ready, though it can serve nothing, and never will.
`token`: it answers `/v1/ledger` to a token that was revoked afterwards.
control: it is only drained."""

import os
import re
import sys
import time

from shop_lab import CONTROL, Cluster, say, tg, verdict

c = Cluster(nodes=4).init().start()
token = tg("credential", "issue", "shop", quiet=True).out
os.environ["TOLLGATE_ENDPOINTS"] = c.url(0)
tg("node", "drain", "m3")
CONTROL or tg("node", "remove", "m3")
time.sleep(3)
tg("credential", "revoke", "shop")
time.sleep(15)
say(
    "a status, at that node:",
    answer := c.call(3, "/v1/payments/" + "0" * 56 + f"{int(time.time()) + 60:08x}"),
)
is_shut_out = answer[0] == 503
assert is_shut_out != CONTROL
if "ready" in sys.argv:
    verdict(is_shut_out and c.call(3, "/readyz")[0] == 200, "a removed node says that it is ready")
if "token" in sys.argv:
    verdict(c.call(3, "/v1/ledger", token)[0] == 200, "a revoked token gets an answer")
c.kill("m3")
c.start("m3", wait=False)
time.sleep(3)
status = tg("status", "--endpoints", c.url(3), must=False, quiet=True).text
say(status[:600])
verdict(
    is_shut_out and re.search(r"witness +[123] of 3 up", status), "witnesses answer a revoked certificate"
)
