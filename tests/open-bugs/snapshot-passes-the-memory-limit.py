# Takes about 210 s.
# May not show: it depends on timing.
"""One token that has a rate limit makes coins until its quota stops it. They all follow one parent, so they lie
in one shard. A node is then down for a little over a minute, while the token goes on paying. It must come back within its
`memory_limit`. `control` restarts the node at once."""

from labs.stress import *

LIMIT = 832
c = Cluster(3, secure=True, top=f'memory_limit="{LIMIT}MiB"', extra=lambda _: "cores=1\n")
token = issue(c, "shop", "--rate-limit", "10000000")
head = mint(c, 1, each=1, amount=1 << 50)[0]
# These lie in the same shard. Their large amounts make the log grow sooner.
seeds = c.accept(
    [next(p for _ in range(10**6) if (p := make([], [(ME, 1 << 60)] * 12)).id[:2] == head[0][:2])]
)
sets = [c.accept([make([it], [(ME, 1 << 49)] * 2048, follow=True)]) for it in seeds]
need(lambda: c.call(0, "/v1/ledger", token=token)[0] == 200, 10, "the token")
s, made, stopped, paid = Stream(c, 0, token), 0, False, collections.Counter()

for _ in range(2000):
    links, last = [], head
    for _ in range(16):
        links.append(make([last], [(ME, last[3] - 2047)] + [(ME, 1)] * 2047, follow=True))
        last = links[-1].outs[0]
    codes = s.codes(links)
    for it, _ in itertools.takewhile(lambda it: it[1] == "accepted", zip(links, codes)):
        head, made = it.outs[0], made + 2047
    if "ledger_full" in codes:
        break
say(f"the quota stops the token at {made} coins;", usage(c))
if max(peaks(c)) > 0.85 * LIMIT:
    need(lambda: False, 0, "the quota to stop the token in time")


def pay(coins):
    """Passes the same coins on again and again, so the ledger does not grow."""
    s = Stream(c, 0, token)
    for _ in range(5000):
        p = make(coins, [(ME, 1 << 49)] * 2048, follow=True)
        if stopped or not until(lambda p=p: s.codes([p]) == ["accepted"], 30, 0.02):
            return
        coins = p.outs
        paid.update(["accepted"])


def checkpoints():
    return {it.stat().st_mtime for it in Path("c/m0/data/checkpoints").iterdir() if it.stat().st_size > 1e8}


for it in sets:
    thread(pay, it)
c.kill("m2")
if not CONTROL:
    time.sleep(62)
    ended = now()
    need(lambda: any(ended < it < now() - 3 for it in checkpoints()), 130, "the next checkpoint")
say(f"m2 starts again; {dict(paid)};", usage(c))
c.start("m2")
until(lambda: c.call(2, "/readyz")[0] == 200 or c.procs["m2"].poll() is not None, 70)
stopped = True
time.sleep(5)
fetched = Path("m2.log").read_text().count("fetching a snapshot")
say(f"m2 began {fetched} snapshots, and /readyz says {c.call(2, '/readyz')[0]};", usage(c))
verdict(max(peaks(c)) > LIMIT, f"a node took {max(peaks(c))} MiB of its limit of {LIMIT}")
