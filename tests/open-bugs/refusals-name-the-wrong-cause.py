# Takes about 10 s.
# May not show: it depends on timing.
"""An idle node is sent a payment whose parent does not exist, eight times at once. Each must be told `parent_unseen`.
The control sends it once."""

from labs.load import *

c = Cluster()
c.accept([make([], [(ME, 1)])])
orphan = make([], [(ME, 1)]).outs
# A lane looks for copies only among some IDs.
payment = next(it for it in (move(orphan) for _ in range(5000)) if it.id[16] % 32 == 0)
answers = count(Stream(c, 0).codes([payment] * (1 if CONTROL else 8)))
need(lambda: "parent_unseen" in answers, 0, f"the true reason among {answers}")
verdict("overloaded" in answers, f"an idle node says that it is overloaded: {answers}")
