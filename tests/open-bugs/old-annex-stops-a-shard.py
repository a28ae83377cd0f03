# Takes about 100 s.
# May not show: it depends on timing.
"""Payments go on while a needed replica catches up, through its annex.

Three nodes hold one shard, and only crash and restart. m2 is far behind, and catches up over a slow link. The
leader dies meanwhile. m2 still has a short annex from an earlier outage, which `control` leaves out."""

from labs.annex import *

c = cluster()


def go_on_without_m2(coins):
    for _ in range(4):
        mint(c, coins // 4)
        for _ in range(40):
            pay(c, 30)
        time.sleep(1)


def leader():
    s = c.survey()
    return next((it["name"] for it in s["nodes"] if it["id"] == s["shards"][0]["leader"]), None)


pay(c, 30)
c.kill("m2")
go_on_without_m2(400_000)
if not CONTROL:
    narrow(True)
    c.start("m2")
    c.kill("m1")
    say("m1 is down, and m2 catches up:", pay(c, 60))
    need(annexes, 10, "m2 to begin an annex")
    c.start("m1")
    time.sleep(1)
    c.kill("m2")
    narrow(False)
go_on_without_m2(1_600_000)
narrow(True)
c.start("m2")
time.sleep(3)
say("all three are up, and m2 catches up:", pay(c, 30))
victim = need(leader, 20, "a leader")
c.kill(victim)
took, answers = pay(c, 30)
say(f"{victim} was killed. The answers of the next {took} s:", answers, "; annexes begun:", annexes())
verdict(took > 10, "a shard with two replicas up waited until one had caught up")
