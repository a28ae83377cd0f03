"""Twenty times, a token splits a coin into 40,000 and sweeps them into one again. Between rounds the nodes restart in turn (not with `control`).
The issuer then fills the nodes to two thirds of their limit. The bug: the token, which has added no coin, is told `ledger_full`."""

import itertools
import time

from load_lab import BEGAN, CONTROL, ME, Cluster, count, end, make, need, now, say, until, verdict

LIMIT = 512
c = Cluster(
    3,
    secure=True,
    top=f'memory_limit="{LIMIT}MiB"\narchive_interval_s=1',
    env=lambda _: {"MIMALLOC_ALLOW_THP": "0"},
)
shop, newcomer = (
    c.cli("credential", "issue", it, "--rate-limit", "1000000")[1] for it in ("shop", "newcomer")
)
(head,) = c.accept([make([], [(ME, 10**9)])])
time.sleep(2)


def pay(ins, count, token=shop, patience=20):
    global head
    p = make([head] + ins, [(ME, head[3] + len(ins) - count)] + [(ME, 1)] * count, follow=True)
    answers = []
    if until(lambda: answers.append(c.submit(0, p, token=token)) or answers[-1] == "accepted", patience):
        head = p.outs[0]
    assert not patience or answers[-1] == "accepted", answers
    return p.outs[1:] if patience else answers[-1]


for _ in range(20):
    for coins in [pay([], 2000) for _ in range(20)]:
        pay(coins, 0)
    for it in c.nodes * (not CONTROL):
        need(lambda: c.call(0, "/v1/restartable")[0] == 200, 30, "a safe restart")
        c.procs[it].terminate()
        c.procs[it].wait()
        c.start(it)
        c.wait()
time.sleep(1)
say("after the rounds the ledger has", c.call(0, "/v1/node")[1]["coins"], "coin")
for batches in itertools.chain([20], itertools.repeat(1)):
    for _ in range(batches):
        c.accept([make([], [(ME, 1)] * 2048) for _ in range(200)])
        time.sleep(0.5)
    time.sleep(7)
    memory = [100 * it // LIMIT for it in c.rss()]
    if min(memory) >= 65 or now() > BEGAN + 260:
        break
old, new = ([pay([], 1, token, 0) for _ in range(10)] for token in (shop, newcomer))
say(
    f"{c.call(0, '/v1/node')[1]['coins']:,} coins; percent of the limit {memory}; purchases by the token {count(old)}, by a new token {count(new)}"
)
if "ledger_full" in new or "ledger_full" not in old and min(memory) < 63:
    say("inconclusive")
    end(2)
verdict("ledger_full" in old, "a token that has added no coin is over its quota")
