"""A rate-limited token splits coins until its quota stops it. It then moves each batch of new coins to another shard, 2,047 in and 2,047 out,
and splits again (with `control` it only goes on splitting). The bug: even at rest every node is above 72% of its limit, and another token has been told `ledger_full`."""

import time

from load_lab import CONTROL, ME, Cluster, Stream, count, end, make, need, now, say, thread, until, verdict

LIMIT = 300  # MiB
c = Cluster(
    3,
    secure=True,
    top=f'memory_limit="{LIMIT}MiB"\narchive_interval_s=1',
    cluster="replicas_per_node=3\nbalancing=false",
    env=lambda _: {"MIMALLOC_ALLOW_THP": "0"},
)
hoarder, shop = (
    c.cli("credential", "issue", "hoarder", "--rate-limit", "1000000")[1],
    c.cli("credential", "issue", "shop")[1],
)
head, *spare = c.accept([make([], [(ME, 10**9)]) for _ in range(200)])
time.sleep(2)
stream, made, refused = Stream(c, 0, hoarder), [], []


def send(p):
    while (a := stream.codes([p])[0]) not in ("accepted", "ledger_full"):
        time.sleep(0.05)
    return a == "accepted"


def hoard():
    global head
    while True:
        if paused:
            time.sleep(0.1)
        elif send(p := make([head], [(ME, head[3] - 2047)] + [(ME, 1)] * 2047, follow=True)):
            head = p.outs[0]
            made.append(p.id)
        elif not (
            moves
            and made
            and send(make([(made[-1], i, ME, 1) for i in range(1, 2048)], [(ME, 1)] * 2047))
            and made.pop()
        ):
            refused.append(now())
            time.sleep(0.1)


def buy(n):
    p = make([spare[n]], [(ME, spare[n][3] - 70), (ME, 70)], follow=True)
    if (a := c.submit(n % 3, p, token=shop)) == "accepted":
        spare[n] = p.outs[0]
    time.sleep(0.2)
    return a


def look(when):
    answers, nodes = [buy(n) for n in range(20)], [c.call(n, "/v1/node")[1] for n in range(3)]
    memory = [100 * it["rss_bytes"] // (LIMIT << 20) for it in nodes]
    say(
        f"{when}: {nodes[0]['coins']:,} coins; percent of the limit {memory}; the other token's purchases:",
        count(answers),
    )
    return min(memory), "ledger_full" in answers


def is_full():
    global paused
    memory, is_refused = look("hoarding")
    if memory < 76 or not is_refused:
        return False
    paused = True
    time.sleep(10)
    memory, _ = look("at rest")
    paused = False
    return memory > 72


moves = paused = False
thread(hoard)
need(lambda: len(refused) > 100, 60, "the hoarder to reach its quota")
if look("at the quota")[1]:
    say("inconclusive")
    end(2)
moves = not CONTROL
verdict(until(is_full, 200, 6), "one rate-limited token filled the ledger for everybody")
