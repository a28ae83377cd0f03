# Takes about 70 s.
# May not show: it depends on timing.
"""Under load, the second store's folder is moved away for a second, eight times. Stores take 100 ms a call.
Anything that has appeared in its place is set aside, as a mount would hide it. `control`: the folder stays."""

from labs.secure import *

c = Cluster(top="archive_delay_ms = 100\narchive_interval_s = 1").init().start()
owner, acks, strays, is_on = new_key(), [], set(), True


def load():
    while is_on:
        acks.extend(c.send_all([c.sign(c.minting([(owner, 1)]), c.issuer) for _ in range(30)]))
        time.sleep(0.1)


loader = background(load)
time.sleep(5)
for n in range(0 if CONTROL else 8):
    os.rename(M, M + ".away")
    time.sleep(1)
    while True:
        try:
            os.rename(M + ".away", M)
            break
        except OSError:
            os.rename(M, aside := f"aside{time.time()}")
            strays |= files(aside)
    time.sleep(2.3)
is_on = False
loader.join()
c.archived()
time.sleep(3)
say(
    len(acks),
    "acks. Written in the store's place:",
    count(re.sub(r"epochs/\d+/|/.*", "", it) for it in strays),
)
kept = lambda store: {it for it in files(store) if it.endswith(".parquet") and it.startswith("epochs/")}
wanted = kept(A)
is_whole = until(lambda: wanted <= kept(M), 150, 1)
say("the second store has all of the first one's files:", is_whole)
verdict(strays or not is_whole, f"nodes made the missing folder anew, and wrote {len(strays)} files there")
