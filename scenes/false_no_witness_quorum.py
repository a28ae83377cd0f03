"""Two witnesses of one trio die in turn, and members of the other trio stand in. Every shard commits, but the first alarm says otherwise.
Control: the two that stand in are spares."""

import time

from lab import CONTROL, verdict
from lab_witnesses import everywhere, form, overview, show

c = form(3, 5 if CONTROL else 6)
for it in "w0", "w1":
    c.kill(it)
    time.sleep(6)
c.accept_all(0, everywhere())
show(c)
verdict(
    any(it["kind"] == "no_witness_quorum" for it in overview(c)["alarms"]),
    "`no_witness_quorum` is raised while every shard commits",
)
