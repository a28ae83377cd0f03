# Takes about 55 s.
# May not show: it depends on timing.
"""A frozen payer stalls no other. One program makes 500 transfers for a merchant who is frozen, and then one for somebody else.
The control leaves out the freeze."""

from labs.sdks import *
from labs.wallets import *

CHOSEN = ["typescript"]
c = Cluster().init().start()
c.index()
authority, payee, programs = new_key(), new_key().address, {}
authority.save("authority.key")
register("GBP", "--freeze-authority", authority.address)
for name in CHOSEN:
    merchant, other = new_key(), new_key()
    mint([(merchant.address, 10**9), (other.address, 10**9)], "GBP")
    sdk = Sdk(name, TOLLGATE_TOKEN_FILE=token(name, "--scope", "pay,feed"))
    programs[name] = sdk, merchant, other
    if "ids" not in (first := sdk.payout(other, [(payee, 1)], "before", "GBP").result(70)):
        say(first)
        sys.exit(2)
    if not CONTROL:
        tg("freeze", merchant.address, "--asset", "GBP", "--key", "authority.key", quiet=True)
for sdk, merchant, _ in programs.values():
    for n in range(500):
        sdk.payout(merchant, [(payee, 1)], f"order {n}", "GBP")
time.sleep(8)
calls = {name: sdk.payout(other, [(payee, 1)], "after", "GBP") for name, (sdk, _, other) in programs.items()}
answers = {name: it.result(100) for name, it in calls.items()}
for name, it in answers.items():
    say(f"{name}: the other payer's transfer took {it['s']} s:", it.get("code", "paid"))
late = [name for name, it in answers.items() if it["s"] > 20 or "ids" not in it]
verdict(late, "a frozen payer stalls another payer's transfer " + ", ".join(late))
