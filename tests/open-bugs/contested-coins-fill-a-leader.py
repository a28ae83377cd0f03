# Takes about 65 s.
# May not show: it depends on timing.
"""One token with the default rate limit sends wide payments of its own coins. Each is rejected, since its last input
states a wrong amount, so the ledger does not grow. No node may pass its `memory_limit`, and another client must be able to pay.

They name 30,000 coins in each shard of one leader. `control` sends as many payments, which name only 2,048 coins in each."""

import functools
import operator

from labs.stress import *

N, LIMIT, EACH = 9, 512, 15
c = Cluster(N, secure=True, top=f'memory_limit="{LIMIT}MiB"')
token, other = issue(c, "shop"), issue(c, "other")
shards = c.settle()["shards"]
leader = shards[0]["leader"]
ranges = [range(it["range"]["first"], it["range"]["last"] + 1) for it in shards if it["leader"] == leader]
lies_in = lambda p, shard: int.from_bytes(p.id[:4], "big") in shard


def placed(build, fits):
    return next(p for p in (build() for _ in range(5000)) if fits(p))


def coins_in(shard):
    seed = placed(lambda: make([], [(ME, 2048 * 5 * EACH)]), lambda p: lies_in(p, shard))
    parts = make(c.accept([seed]), [(ME, 2048 * 5)] * EACH, follow=True)
    return [make([it], [(ME, 5)] * 2048, follow=True) for it in c.accept([parts])]


def spend(coins):
    """Its home is none of that leader's shards, so each input needs a claim."""
    return placed(lambda: move(coins), lambda p: not any(lies_in(p, it) for it in ranges))


parents = [coins_in(it) for it in ranges]
c.accept(functools.reduce(operator.iadd, parents, []))
c.fill(7_000_000)  # The leader then uses about half of its memory, as docs/deployment.md advises.
orphan = lambda: (os.urandom(28) + struct.pack(">I", int(now() + 300)), 0, ME, 1)
contests = [spend([it[0].outs[0], orphan()]) for it in parents for _ in range(2)]
wide = [
    spend([it[0].outs[0], *p.outs[1:-1], (*p.outs[-1][:3], 6)])
    for it in parents
    for p in (it[:1] * EACH if CONTROL else it)
]
honest, answers = Honest(c, other, mint(c, 1000, each=8), inputs=1, outputs=2), collections.Counter()
say(f"one node leads {len(ranges)} shards;", usage(c))
streams, began = [Stream(c, n, token) for n in range(N)], now()
streams[0].codes(contests)
for i in range(2000):
    if now() > began + 30:
        break
    streams[i % N].ask([wide[i % len(wide)]])[0].add_done_callback(
        lambda it: answers.update([it.result()[0]])
    )
    time.sleep(max(0, began + (i + 1) / 3.0 / N - now()))
    if i % 200 == 199:
        say(dict(answers), usage(c))
say(dict(answers), usage(c))
say(honest.report(began))
refused = sum(it[1] == "ledger_full" for it in honest.retries)
verdict(
    max(peaks(c)) > LIMIT or refused,
    f"a node took {max(peaks(c))} MiB of its limit of {LIMIT}, and the other client got `ledger_full` {refused} times",
)
