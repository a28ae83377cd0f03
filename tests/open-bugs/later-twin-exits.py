# Takes about 60 s.
# May not show: it depends on timing.
"""A node without replicas hangs, and a copy of its disk replaces it at another address. The first wakes while the two cannot reach
each other, and the cut then heals. Up to four rounds. `control`: no cut."""

from labs.secure import *

c = Cluster().init().start()
ends = []
for n in range(3, 11, 2):
    first, later = f"m{n}", f"m{n + 1}"
    tg(
        "node",
        "new",
        first,
        "--out",
        "a/" + first,
        "--zone",
        "z0",
        "--role",
        "validator",
        "--cores",
        2,
        "--api-listen",
        f"127.0.0.1:{c.port + n}",
        "--peer-listen",
        f"127.0.0.1:{c.peer(first)}",
    )
    c.start(first)
    time.sleep(2)
    c.procs[first].send_signal(signal.SIGSTOP)
    shutil.copytree("a/" + first, "a/" + later)
    text = open(path := f"a/{later}/node.toml").read()
    open(path, "w").write(
        text.replace(f":{c.port + n}", f":{c.port + n + 1}").replace(f":{c.peer(first)}", f":{c.peer(later)}")
    )
    tg("node", "move-disk", f"a/{later}/data")
    c.start(later)
    time.sleep(3)
    if not CONTROL:
        c.cut([(first, later)])
    c.procs[first].send_signal(signal.SIGCONT)
    time.sleep(12)
    c.cut([])
    until(lambda first=first, later=later: c.procs[first].poll() or c.procs[later].poll(), 15)
    time.sleep(5)
    ends.append((c.procs[first].poll(), c.procs[later].poll()))
    say("exit statuses of the earlier and the later twin:", ends[-1])
    if ends[-1][1] or CONTROL:
        break
    c.kill(first)
verdict(any(later for _, later in ends), "the later twin exits")
