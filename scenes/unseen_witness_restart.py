"""One link is cut: m0 cannot reach the witness w1, which both other nodes reach. w1 restarts, and is well for 20 s. Then zone z0 (m0 and w0) is lost,
and the cut with it. Two whole zones run, with their disks and all their links. `control`: no link is cut."""

import time

from load_lab import CONTROL, ME, Cluster, Stream, count, make, need, say, thread, verdict
from load_lab_faults import cut

c = Cluster(secure=True)


def pay():
    s = Stream(c, 1)
    answers = count(s.codes([make([], [(ME, 1)]) for _ in range(120)]))
    s.close()
    return answers


def load():
    while True:
        c.submit(2, make([], [(ME, 1)]))
        time.sleep(0.05)


c.accept([make([], [(ME, 1)]) for _ in range(100)])
thread(load)
need(lambda: c.cli("status", "--restartable")[0] == 0, 40, "a calm cluster")
time.sleep(6)
if not CONTROL:
    cut([("m0", "w1"), ("w1", "m0")])
time.sleep(2)
c.kill("w1")
c.start("w1")
time.sleep(20)
say(
    "20 s after the restart:",
    pay(),
    "alarms at each node:",
    [[it["kind"] for it in c.call(n, "/v1/admin/status")[1]["alarms"]] for n in range(3)],
)
c.kill("m0", "w0")
cut([])
time.sleep(20)
answers = pay()
say("20 s after the loss of z0:", answers)
say(*c.cli("status")[1:])
verdict(set(answers) != {"accepted"}, "payments stop without one zone")
