"""Two witnesses in each zone, as deployment.md advises. m1 loses its links to z0's witnesses, and 6 s later its zone is lost.
Everything in z0 and z2 is sound. Control: the same faults with only three witnesses, so that none can stand in."""

import time

from lab import CONTROL, count, say, until, verdict
from lab_witnesses import at, everywhere, form, groups, heal, sever, show

c = form(3, 3 if CONTROL else 6)
c.accept_all(0, everywhere())
time.sleep(8)
zone = lambda z: [it for it in c.nodes + c.witnesses if int(it[1:]) % 3 == z]
sever(c, ["m1"], zone(0)[1:])
time.sleep(6)
say(
    count(c.submit_all(2, everywhere())),
    "rosters",
    count(tuple(f"z{(w - 1) % 3}" for w in it["witnesses"]) for it in groups(c, 2)),
)
show(c, 2)
c.kill(*zone(1))
heal()
serves = until(lambda: set(c.submit_all(0, everywhere())) == {"accepted"}, 40, 2)
say(count(c.submit_all(0, everywhere())))
if not serves:
    at(c, 0, "witness", "abandon", *zone(1)[1:], "--yes")
    time.sleep(10)
    say("after `abandon`:", count(c.submit_all(0, everywhere())))
    show(c)
verdict(not serves, "the loss of one zone stops shards")
