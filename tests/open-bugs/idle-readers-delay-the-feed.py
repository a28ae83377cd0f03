# Takes about 60 s.
# May not show: it depends on timing.
"""Every reader of the feed polls every shard ten times a second, so with many shards idle readers delay each other's payments.

384 shards, and 24 shops that wait at one node for payments that never come, each with its own token. The control has 12 shards."""

import logging

from tollgate import SecretKey
from tollgate.feed import FeedReader

from labs.load import *

logging.disable()
c = Cluster(3, secure=True, cluster=f"replicas_per_node={12 if CONTROL else 384}")
c.settle()
URL, seen = "https://127.0.0.1:7400", {}
issue = lambda name, address: c.must("credential", "issue", name, "--scope", "feed", "--owner", address)


def listen(token):
    for batch in FeedReader(URL, token=token, ca="c/admin/ca.pem", since="now", owners=[ME.hex()]):
        seen.update((it.id, now()) for it in batch)


def measure(what):
    ticks = lambda: sum(map(int, Path(f"/proc/{c.procs['m0'].pid}/stat").read_text().split()[13:15]))
    acked, began, before = {}, now(), ticks()
    for n in range(40):
        if c.submit(n % 3, p := make([], [(ME, 1)])) == "accepted":
            acked[p.id.hex()] = now()
        time.sleep(0.23)
    cpu = (ticks() - before) / (now() - began)
    need(lambda: len(acked) > 30 and acked.keys() <= seen.keys(), 30, "the feed to show the payments")
    delays = sorted(seen[id] - at for id, at in acked.items())
    say(
        f"{what}: the feed's delay is {delays[len(delays) // 2]:.2f} s, at most {delays[-1]:.2f}; the node uses {cpu:.0f}% of a core"
    )
    return delays[len(delays) // 2]


thread(listen, issue("probe", ME.hex()))
time.sleep(8)
alone = measure("one reader")
if alone > 0.3:
    say("inconclusive: the machine is too busy")
    end(2)
readers = []
for n in range(24):
    address = SecretKey.generate().address
    env = dict(os.environ, TOLLGATE_TOKEN=issue(f"shop{n}", address), TOLLGATE_CA="c/admin/ca.pem")
    readers.append(
        sp.Popen(
            [BIN, "feed", "--since", "now", "--owner", address, "--endpoints", URL],
            env=env,
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
        )
    )
    PROCS.append(readers[-1])
time.sleep(12)
assert all(it.poll() is None for it in readers)
beside = measure("beside 24 idle readers")
verdict(
    beside > max(0.4, 2 * alone), "idle readers of other tokens delay a payment in the feed to over 0.4 s"
)
