"""Two nodes' clocks step 20 s ahead (with `control`, only one). The third node's and the three witnesses' are right.
The bug: `expired` is said early, and a time lock opens early. Needs `cc` and `nft`."""

import struct
import time

from load_lab import CONTROL, KEYS, ME, Cluster, make, new_key, now, say, sha, verdict
from load_lab_faults import preload, set_clock

c = Cluster(3, env=preload)
shop = new_key()
pad = lambda b: b + bytes(-len(b) % 64)
for it in c.nodes[: 1 if CONTROL else 2]:
    set_clock(it, 20)
time.sleep(8)
T = int(now()) + 8
t = struct.pack(">I", T)
policy = b"\5\1\2\5\2\2\1" + shop + b"\3" + t + b"\5\2\2\1" + ME + b"\4" + t
hold = c.accept([make([], [(sha(b"tollgate/policy/v1" + policy), 9)])])
capture = make(
    hold,
    [(shop, 9)],
    expiry=T - 1,
    prove=lambda m, _: pad(b"tollgate/proof/1" + bytes(36) + policy + b"\0\1" + KEYS[shop].sign(m)),
)
reclaim = make(
    hold,
    [(ME, 9)],
    prove=lambda m, _: pad(b"tollgate/proof/1" + t + bytes(32) + policy + b"\0\2" + KEYS[ME].sign(m)),
    follow=True,
)
first = c.submit(2, capture)
second = c.submit(2, reclaim)
say(
    f"{T - now():.1f} s before the hold's deadline: the shop's capture is {first}, the buyer's reclaim is {second}"
)
verdict(
    first == "expired" and now() < T - 2,
    "`expired` was early although four of the shard's six clocks were right",
)
