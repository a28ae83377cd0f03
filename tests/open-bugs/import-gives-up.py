# Takes about 200 s.
# May not show: it depends on the time of day.
"""The cluster has `max_lifetime_s = 20`, and a small file is imported in the first half of a five-minute period of the clock. `control`: the default lifetime."""

from labs.secure import *

c = Cluster(cluster="" if CONTROL else "max_lifetime_s = 20").init().start()
open("coins.csv", "w").write("owner,amount\n" + "".join(f"{new_key().address},{n + 1}\n" for n in range(10)))
c.send(c.minting([(new_key(), 1)], life=15), c.issuer)
while not (CONTROL or 5 < time.time() % 300 < 145):
    time.sleep(1)
began = time.time()
done = tg("import", "coins.csv", "--set", "old", "--issuer-key", c.admin + "/issuer.key", must=False)
took = time.time() - began
if not done.ok and took < 20 and "lifetime" not in done.text:
    need(int, 0, "import")
verdict(not done.ok and took > 20, f"on a sound and idle cluster, the import fails after {took:.0f} s")
