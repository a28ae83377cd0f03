"""Two nodes' clocks step two hours back (with `control`, only one). The other four clocks of each shard are right. `max_lifetime_s` is 315,
so that it takes 15 s and not 55 minutes. The bug: every payment with the usual five minutes is told `expiry_too_far`. Needs `cc` and `nft`."""

import time

from load_lab import CONTROL, ME, Cluster, Stream, count, make, say, verdict
from load_lab_faults import preload, set_clock

c = Cluster(3, env=preload, cluster="max_lifetime_s=315")
c.accept([make([], [(ME, 1)]) for _ in range(100)])
time.sleep(2)
for it in c.nodes[: 1 if CONTROL else 2]:
    set_clock(it, -7200)
time.sleep(22)
answers = count(Stream(c, 2).codes([make([], [(ME, 1)]) for _ in range(100)]))
say(answers)
verdict("expiry_too_far" in answers, "a ledger time that lags refused rightly dated payments")
