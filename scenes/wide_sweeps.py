"""One token without a rate limit sweeps 2 million coins in 1,000 payments of 2,048 inputs (with `control`, the same coins in payments of 8).
Another token buys 20 times a second. There is no fault. The bug: a node passes its `memory_limit`, or the other token is refused.
With `many`, 30 tokens with the default rate limit do the sweeping. With `roomy` the limit is 16 GiB, which shows the collapse of throughput.
Run it on about four cores."""

import random
import sys
import time

from load_lab import CONTROL, ME, Cluster, Stream, count, make, move, now, say, thread, verdict

W, K, LIMIT = 1000, 8 if CONTROL else 2048, 16384 if "roomy" in sys.argv else 512
c = Cluster(3, secure=True, top=f'memory_limit="{LIMIT}MiB"', extra=lambda _: "cores=4\n")
merchant, shop = (
    c.cli("credential", "issue", "merchant", "--no-rate-limit")[1],
    c.cli("credential", "issue", "shop")[1],
)
small, mints = (
    c.accept([make([], [(ME, 2)]) for _ in range(3000)]),
    [make([], [(ME, 1)] * W) for _ in range(2048)],
)
for at in range(0, 2048, 128):
    c.accept(mints[at : at + 128])
sweeps = [[move([m.outs[i] for m in mints[j : j + K]]) for j in range(0, 2048, K)] for i in range(W)]
time.sleep(12)
say("MiB before:", c.rss())
others, answers, most, done = [], [], [0], []


def buy():
    s = Stream(c, 2, shop)
    while True:
        sent = now()
        s.ask([make([small.pop()], [(ME, 1)] * 2)])[0].add_done_callback(
            lambda f, t=sent: others.append((f.result()[0], now() - t))
        )
        most[0] = max(most + [it or 0 for it in c.rss()])
        time.sleep(0.05)


def sweep(left):
    while now() < began + 60:
        codes = random.choice(streams).codes(left)
        answers.extend(codes)
        if not (left := [p for p, a in zip(left, codes) if a != "accepted"]):
            return done.append(now() - began)
        time.sleep(0.5 + 0.25 * random.random())


tokens = (
    [c.cli("credential", "issue", f"t{i}")[1] for i in range(30)] if "many" in sys.argv else [merchant] * 3
)
time.sleep(2)
streams = [Stream(c, n, it) for n in range(3) for it in tokens]
time.sleep(1)
thread(buy)
began = now()
for t in [thread(sweep, it) for it in sweeps]:
    t.join()
time.sleep(4)
claim = max(c.call(n, "/v1/node")[1].get("longest_claim_s", 0) for n in range(3))
refused = sum(a != "accepted" for a, _ in others)
say(
    f"swept {len(done)} of {W} in {max(done):.0f} s ({sum(t < 4 for t in done)} in the first 4 s):",
    count(answers),
)
say(
    f"most memory {most[0]} of {LIMIT} MiB; longest claim {claim:.1f} s; the other token:",
    count(a for a, _ in others),
    f"in up to {max(t for _, t in others):.1f} s",
)
verdict(
    most[0] > LIMIT or refused > 20 or claim > 10,
    "wide payments took a node past its memory limit, or got another client refused",
)
