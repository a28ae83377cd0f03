# Takes about 150 s.
# May not show: it depends on timing.
"""A repeat finishes a payout, and a signer has about 15 s. This signer takes 2 s, and the payout has 17,000 payees.
In the control it takes 0.2 s."""

from labs.sdks import *
from labs.wallets import *

CHOSEN = ["python"]
from tollgate import Index

c = Cluster().init().start()
c.index()
payees, programs = [(new_key().address, 1)] * 17_000, {}
for name in CHOSEN:
    payer = new_key()
    mint([(payer.address, 100_000)])
    programs[name] = Sdk(name), payer
stuck = dict(programs)
for attempt in "call", "repeat":
    calls = {
        name: sdk.payout(payer, payees, "wages", sign_ms=200 if CONTROL else 2000)
        for name, (sdk, payer) in stuck.items()
    }
    for name, call in calls.items():
        it, paid = call.result(130), 100_000 - Index().balance(programs[name][1].address)
        say(f"{name}: the {attempt} ended after {it['s']} s with {paid} payees paid:", it.get("code", "done"))
        if "ids" in it or attempt == "repeat" and paid > 1000:
            del stuck[name]
verdict(stuck, "a payout stays at its first 1,000 payees " + ", ".join(stuck))
