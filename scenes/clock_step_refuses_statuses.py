"""m0's wall clock steps a minute ahead, five times, while a client asks it for the status of an acked payment.
`control`: the clock stays right."""

import collections
import time

from load_lab import CONTROL, ME, Cluster, Stream, make, now, say, verdict
from load_lab_faults import preload, set_clock

c = Cluster(secure=True, env=preload)
payment = make([], [(ME, 1)])
c.accept([payment])
stream = Stream(c, 0)
answers: collections.Counter[str] = collections.Counter()
for step in range(1, 6):
    time.sleep(1.1)
    set_clock("m0", 0 if CONTROL else 60 * step)
    until = now() + 0.3
    while now() < until:
        answers.update(stream.codes(ids=[payment.id]))
say(dict(answers))
verdict(set(answers) != {"accepted"}, "the status of an acked payment was refused")
