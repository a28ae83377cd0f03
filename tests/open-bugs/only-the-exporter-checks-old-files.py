# Takes about 100 s.
# May not show: it depends on timing.
"""Files are to be read back within 10 s. An early file of payments is damaged in one store, and must be repaired.
No exporter runs, and in the control one does."""

from labs.secure import *

c = (
    Cluster(top="archive_interval_s = 1\narchive_read_back_s = 10", cluster="replicas_per_node = 1")
    .init()
    .start()
)
owner = new_key()
c.mint((owner, 1))
c.archived()
early = min(
    need(
        lambda: [it for it in files(A) & files(M) if "/streams/" in it and it.endswith(".parquet")],
        20,
        "file",
    )
)
for _ in range(45):
    c.mint((owner, 1))
    time.sleep(1)
c.archived()
sound = open(f"{M}/{early}", "rb").read()
open(f"{M}/{early}", "wb").write(sound[:40] + bytes(~it & 255 for it in sound[40:48]) + sound[48:])
if CONTROL:
    spawn("export.log", "export", "--config", c.admin + "/shared.toml")
is_repaired = until(lambda: open(f"{M}/{early}", "rb").read() == sound, 45)
say("alarms:", [it["kind"] for it in c.survey()["alarms"]])
verdict(not is_repaired, "a damaged file is not repaired")
