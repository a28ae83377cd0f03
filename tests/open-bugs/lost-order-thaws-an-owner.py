# Takes about 25 s.
# May not show: it once ran out of time on a crowded machine.
"""An owner is frozen, and the issuer replaced. The nodes and one store are destroyed, and the other store has lost the order's file.
The restore follows the advice of `plan`. `rotation`: it has lost the rotation's file instead. `control`: it has both."""

from labs.secure import *

ROTATION = "rotation" in sys.argv
authority, thief, fresh = new_key(), new_key(), new_key()
authority.save("authority.key")
c = Cluster(top="archive_interval_s = 2").init("--freeze-authority", authority.address).start()
coins = c.mint((thief, 900)).coins
if ROTATION:
    tg("proposal", "rotate", "--issuer", fresh.address, "--recovery", fresh.address, "--out", "r.json")
    tg("proposal", "sign", "r.json", "--key", c.admin + "/issuer.key")
    need(lambda: tg("proposal", "submit", "r.json", must=None).ok, 30, "rotation")
else:
    tg("freeze", thief.address, "--key", "authority.key")
forbidden = (
    c.sign(c.minting([(thief, 10**9)]), c.issuer) if ROTATION else c.sign(spending(coins, fresh), thief)
)
need(lambda: c.submit(0, forbidden) in ("frozen", "not_issuer"), 10, "refusal")
time.sleep(14)
c.archived()
c.kill(*c.nodes)
shutil.rmtree(A)
lost = need(
    lambda: [it for it in files(M) if re.search("rotation.json" if ROTATION else "order.json", it)],
    0,
    "file to lose",
)
if not CONTROL:
    for it in lost:
        os.remove(f"{M}/{it}")
planned = tg("restore", "plan", "--retire", "--archive", M, must=False)
if not planned.ok and (flag := re.search(r"--without-lost-\w+", planned.text)):
    planned = tg("restore", "plan", "--retire", "--archive", M, flag[0], must=False)
new = planned.ok and c.found(planned, "--archive-mirror", DIR + "/store-c")
if not new:
    verdict(False, "the restore goes ahead")
c.kill()
new.start()
say("alarms:", [it["kind"] for it in new.survey()["alarms"]])
answers = []
until(lambda: answers.append(new.submit(0, forbidden)) or answers[-1] == "accepted", 8, 1)
verdict(
    "accepted" in answers,
    f"{'the replaced issuer mints' if ROTATION else 'the frozen owner spends'} after the restore: {count(answers)}",
)
