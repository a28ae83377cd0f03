# Takes about 45 s.
# May not show: it depends on timing.
"""A webhook is set, 40 other shops set theirs, and its removal is confirmed. The first store then loses its `lockers/`, and the
index's database is lost. The second store fails to read an entry after the first page. `control`: it reads them all."""

from labs.secure import *

c = Cluster().init().start()
index, shop, hook = c.index(), new_key(), {"url": "http://127.0.0.1:9100/paid"}
id = need(lambda: of(shop, "webhooks", body=hook)[1].get("id"), 30, "webhook")
for _ in range(40):
    need(lambda: of(new_key(), "webhooks", body=hook)[0] == 200, 30, "webhook")
need(lambda: of(shop, "webhooks/" + id, method="DELETE")[0] in (204, 404), 30, "removal")
index.kill()
index.wait()
shutil.rmtree("index")
shutil.rmtree(A + "/lockers")
[entry] = glob.glob(f"{M}/lockers/*-log/0/{34:016x}")
if not CONTROL:
    os.remove(entry)
    os.symlink(entry, entry)
c.index()
listed = until(lambda: of(shop, "webhooks")[1].get("webhooks"), 10)
say("the shop's list:", listed)
verdict(listed, "a webhook whose removal was confirmed is back")
