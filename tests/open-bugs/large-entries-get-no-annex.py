# Takes about 35 s.
# May not show: it depends on timing.
"""Payments go on while a needed replica catches up, through its annex.

m2 is down while wide mints are accepted. It comes back over a slow link, and m1 dies. So m2 is behind by few entries,
but by 20 MB. In `control` it has missed three times as much, and 400 small payments too."""

from labs.annex import *

c = cluster()
pay(c, 30)
c.kill("m2")
mint(c, 500_000)
if CONTROL:
    mint(c, 1_000_000)
    for _ in range(400):
        pay(c, 30)
narrow(True)
c.start("m2")
time.sleep(2)
c.kill("m1")
took, answers = pay(c, 40)
say(f"m1 was killed. A payment then took {took} s:", answers, "; annexes begun:", annexes())
verdict(took > 10, "a shard with two replicas up waited until one had caught up")
