# Takes about 85 s.
# May not show: it depends on timing.
"""The cluster is off for 45 s, and mints are acked as soon as it is back. `plan --until` a time 15 s before those mints must drop
them all. `control` leaves out the outage."""

from labs.plain import *

old = Cluster("a", 7400, top="archive_interval_s=2").init().start()
before = old.accept_all(0, [make(lifetime=900) for _ in range(10)])
time.sleep(8)
if not CONTROL:
    old.kill()
    time.sleep(30)
noted = int(time.time())
time.sleep(15)
if not CONTROL:
    old.start()
after = old.accept_all(0, [make(lifetime=900) for _ in range(20)])
say("20 mints were acked", round(time.time() - noted, 1), "s after the time that is given to --until")
time.sleep(20)
need(lambda: below_watermark(old) == 30, 40, "the upload")
old.kill(*old.nodes)
new = Cluster("b", 7500)
new.found(
    old.cli(
        "restore",
        "plan",
        "--retire",
        "--until",
        time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(noted)),
        must=True,
    )[1]
)
old.kill()
new.start()
say(
    "earlier mints:",
    count(new.status(0, it) for it in before),
    "later mints:",
    later := count(new.status(0, it) for it in after),
)
verdict("accepted" in later, "payments that were made after TIME are kept")
