"""`revoke` fails while a shard is down, and says to repeat it. The name is issued again meanwhile. The repeat revokes the new token.
control: the new token has another name."""

import os
import signal
import time

from shop_lab import CONTROL, Cluster, need, tg, verdict

c = Cluster(nodes=6, cluster="balancing = false").init().start()
os.environ["TOLLGATE_ENDPOINTS"] = c.url(0)
tg("credential", "issue", "shop")
c.signal(signal.SIGSTOP, "m3", "m4")
assert "Revoke it again" in tg("credential", "revoke", "shop", must=False).text
new = tg("credential", "issue", "shop-2" if CONTROL else "shop").out
c.signal(signal.SIGCONT, "m3", "m4")
need(lambda: c.call(0, "/v1/ledger", new)[0] == 200, 10, "new token")
time.sleep(5)
tg("credential", "revoke", "shop", must=False)
verdict(c.call(0, "/v1/ledger", new)[0] == 401, "the repeat has revoked the replacement")
