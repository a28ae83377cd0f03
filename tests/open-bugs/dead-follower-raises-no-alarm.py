# Takes about 72 s.
# May not show: it depends on timing.
"""`follower_behind` comes every 10 s while the follower lags by over 15 s. It is the only alert that the manual gives for it.
The follower's token expires, and the follower is restarted each second, as its unit does. The control's token lasts."""

from labs.wallets import *

c = Cluster().init().start()
tg("wallet", "new", quiet=True)
os.mkdir("standby")
env = {
    "TOLLGATE_TOKEN_FILE": token("follower", "--scope", "feed", "--valid-for", "90days" if CONTROL else "20s")
}
issued = time.time()
start = lambda: spawn("follow.log", "follow", "--to", DIR + "/standby", env=env)
follower, starts = start(), 1
need(lambda: "up to date" in open("follow.log").read(), 18, "current follower")
# A start may write a file with only a header.
files = lambda: [
    f"{folder}/{it}" for folder, _, names in os.walk("standby") if folder.endswith("payments") for it in names
]
newest = lambda: max(os.path.getmtime(it) for it in files() if os.path.getsize(it) > 100)
while time.time() < issued + 65:
    tg("wallet", "mint", 5, quiet=True)
    time.sleep(1)
    if follower.poll() is not None:
        follower, starts = start(), starts + 1
log, lag = open("follow.log").read(), time.time() - newest()
alarms = [
    line
    for line in tg("status", quiet=True).out.splitlines()
    if line.startswith("ALARM") and "follower" in line
]
say(
    f"{starts} starts; its newest payment is {lag:.0f} s old; {log.count('follower_behind')} times follower_behind; alarms: {alarms}; last line:",
    log.splitlines()[-1],
)
verdict(
    lag > 30 and "follower_behind" not in log and not alarms,
    "the follower has stored nothing for over 30 s, and its alarm never came",
)
