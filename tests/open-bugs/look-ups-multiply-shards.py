# Takes about 250 s.
# May not show: it depends on timing.
"""One token, within its default rate limit, asks for 18,000 statuses a second of made-up IDs. Every 55 s it turns to another range.

The planner splits each range into dozens of shards, which never merge. The ledger has no coin at all.
`control` asks as much, for IDs all over the ledger.
"""

import array
import random

from labs.load import *

RATE, ROUNDS = 18000, 4
c = Cluster(nodes=6, secure=True)
token = c.must("credential", "issue", "poller")
need(lambda: c.ask(0, "/v1/payments/" + "ff" * 32, token=token) == "not_found", 20, "the token to be known")


def idle_cores():
    used = lambda: sum(
        int(it)
        for n in c.nodes + c.witnesses
        for it in Path(f"/proc/{c.procs[n].pid}/stat").read_text().split()[13:15]
    )
    before = used()
    time.sleep(5)
    return (used() - before) / 500


first, idle, answers = len(c.settle()["shards"]), idle_cores(), collections.Counter()
for turn in range(ROUNDS):
    low, width = (0, 1 << 32) if CONTROL else ((turn * 5 % 24 * 4 + 1) * (1 << 32) // 96, (1 << 32) // 96)
    expiry = struct.pack(">I", int(now()) + 300)
    ids = b"".join(
        struct.pack(">I", low + random.randrange(width)) + os.urandom(24) + expiry for _ in range(RATE // 10)
    )

    def batches(began, ids):
        for n in range(550):
            time.sleep(max(0, began + n / 10 - now()))
            yield field(4, array.array("Q", range(n * RATE, n * RATE + RATE // 10)).tobytes()) + field(5, ids)

    ask = c.channel(turn % 6).stream_stream("/tollgate.v1.Tollgate/Ask")
    for message in ask(batches(now(), ids), metadata=[("authorization", "Bearer " + token)]):
        for group in (dict(fields(g)) for k, g in fields(message) if k == 1):
            answers[NAMES[3].get(fields(group[3])[0][0], "refused")] += len(group[1]) // 8
    c.show()
time.sleep(10)
last = len(c.show()["shards"])
say(dict(answers), f"; idle cores before {idle}, after {idle_cores()}")
verdict(last >= first + 8 * ROUNDS, f"look-ups alone took an empty ledger from {first} to {last} shards")
