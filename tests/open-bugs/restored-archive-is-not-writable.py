# Takes about 75 s.
"""Stores are directories, and nodes run as `tollgate` (740), set up as docs/deployment.md says. The operator restores by the
book, under the usual umask. The restored cluster must take payments and archive them. `control` repeats chgrp and chmod after `found`."""

from labs import plain as lab
from labs.plain import *

shutil.copy(NEW, DIR)  # The checkout may be closed to other users.
os.umask(0o022)
os.chmod(DIR, 0o755)


def as_service(log, *words, exe=DIR + "/tollgate"):
    f = open(log, "a")
    PROCS.append(
        subprocess.Popen([exe, *words], stdout=f, stderr=f, user=740, group=740, extra_groups=[], umask=0o007)
    )
    return PROCS[-1]


lab.spawn = as_service
share = lambda: subprocess.run(f"chgrp -R 740 {A} {M} && chmod -R g+rwX {A} {M}", shell=True, check=True)
install = lambda c: (
    subprocess.run(
        ["chown", "-R", "740:740", *[f"{c.name}/{it}" for it in c.nodes + c.witnesses]], check=True
    )
    and os.chmod(c.name, 0o755)
)
old = Cluster("a", 7400).init()
share()
install(old)
old.start()
old.accept_all(0, [make(lifetime=900) for _ in range(10)])
need(lambda: below_watermark(old) == 10, 60, "the upload")
old.kill(*old.nodes)
new = Cluster("b", 7500)
new.found(old.cli("restore", "plan", "--retire", must=True)[1])
old.kill()
install(new)
if CONTROL:
    share()
new.start(wait=False)
say("ready:", bool(until(new.ready, 40)))
say("new payments:", answers := count(new.submit_all(0, [make() for _ in range(10)])))
is_archived = until(lambda: below_watermark(new) == 20, 45, 2)
say("archived:", below_watermark(new), "of 20")
os.system("grep -h -E 'WARN|ERROR' b-m0.log b-w0.log | cut -c28-330 | sort | uniq -c | sort -rn | head -4")
say(json.dumps(new.call(0, "/v1/admin/status")[1].get("alarms"))[:700])
verdict(not is_archived, "the restored cluster archives nothing")
