# Takes about 185 s.
# May not show: it depends on timing.
"""After an outage, a cluster serves at once.
The whole cluster is stopped with SIGTERM, and started 16 minutes later. One of its three nodes starts 25 s after the others. Once ledger time
is catching up, the script makes plain payments, transfers, a query and the wallet's commands. It takes about three minutes.
The wait is played by giving the cluster's first life a clock that is 16 minutes early (libfaketime).
With `signer`, the nodes start together, and the payer's key takes 3 s to sign. In the control there is no wait."""

import glob
from concurrent.futures import ThreadPoolExecutor

from tollgate import Index, TollgateError, Transfers
from tollgate.feed import FeedReader

from labs.wallets import *

GAP, SIGNER = 0 if CONTROL else 960, "signer" in sys.argv
early = (
    {}
    if CONTROL
    else {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"-{GAP}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
)
os.environ.update(early)
c = Cluster().init().start()
index = c.index()
shop, _ = wallets("shop", "buyer")
wj("buyer", "mint", 1000)
for it in early:
    del os.environ[it]
for p in [index, *c.procs.values()]:
    p.terminate()
for p in [index, *c.procs.values()]:
    p.wait()
started = time.time()
c.start(*c.witnesses, "m0", "m1", wait=False)
time.sleep(0 if SIGNER else 25)
c.start("m2")
c.index()
payers = [new_key() for _ in range(8)]
[mint([(it.address, 1000)]) for it in payers]
time.sleep(max(0, started + (35 if CONTROL else GAP / 10 + 20) - time.time()))


def lags():
    reader, now_us = FeedReader(since="now"), time.time() * 1e6
    for _ in reader:
        if reader.complete_until:
            return sorted(round((now_us - it.watermark) / 1e6) for it in reader._places.values())


say("the shards are behind by", lags(), "s")


class Hsm:
    def __init__(self, key):
        self.key, self.key_name = key, key.key_name

    def sign_message(self, message):
        time.sleep(3 * SIGNER)
        return self.key.sign_message(message)


def timed(name, call):
    began = time.time()
    try:
        outcome = call()
    except TollgateError as error:
        outcome = "FAILED " + repr(error)
    say(f"{name}: {str(outcome)[:200]}, after {time.time() - began:.1f} s")
    return str(outcome).startswith("FAILED")


def command(*words):
    d = wallet(*words, must=False, quiet=True)
    return "done" if d.ok else "FAILED " + d.text


def pay_plainly():
    return len([mint([(shop, 1)]) for _ in range(30)])


transfers, invoice = Transfers(), request("shop", "order-1", 5)
calls = [
    ("30 plain payments", pay_plainly),
    ("balance", lambda: Index().balance(shop)),
    ("wallet pay REQUEST", lambda: command("buyer", "pay", invoice)),
]
calls += [("transfer", lambda it=it: transfers.transfer(Hsm(it), shop, 1, key="1")) for it in payers]
failed = sum(ThreadPoolExecutor(len(calls)).map(lambda it: timed(*it), calls))
say("the shards are behind by", lags(), "s. /readyz of the index:", c.call(INDEX, "/readyz")[0])
verdict(failed, f"calls fail on a sound cluster while ledger time catches up ({failed} of {len(calls)})")
