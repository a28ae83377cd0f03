"""m3 hangs for longer than `grace_s`. A replacement starts from its backup, takes its address and gets replicas again. Then the
first process wakes. Control: the replacement starts before m3's replicas are rebuilt elsewhere."""

import signal
import subprocess
import sys

from lab import CONTROL, DIR, NEW, PROCS, count, make, need, say, until, verdict
from lab_mounts import back_up, nft
from lab_witnesses import everywhere, form, groups, overview, show, sig

c = form(4, cluster="" if "default" in sys.argv else "grace_s=5")
need(lambda: overview(c).get("settled"), 40, "calm")
(p,) = c.accept_all(0, [make()])
back_up(c, ["m3"], "twin")
sig(c, signal.SIGSTOP, "m3")
first = c.procs["m3"]
held = lambda: sum(4 in it["voters"] for it in groups(c))
if not CONTROL:
    need(lambda: (all_ := groups(c)) and not any(4 in it["voters"] for it in all_), 120, "the repairs")
log = open("twin.log", "w")  # noqa: SIM115 (the process writes to it)
# Its disk is at the same path, and every new connection to m3's peer address leads to it.
later = subprocess.Popen(
    [
        "unshare",
        "-m",
        "sh",
        "-c",
        (
            f"mount --bind twin/m3 c/m3/data; exec {NEW} node -c {DIR}/c/m3/node.toml --api-listen 127.0.0.1:7203 "
            "--peer-listen 127.0.0.1:7253 --peer-address 127.0.0.1:7053 --set api_address=127.0.0.1:7003"
        ),
    ],
    stdout=log,
    stderr=log,
)
PROCS.append(later)
nft("table ip tw { chain o { type nat hook output priority -100; tcp dport 7053 redirect to :7253; }; }")
need(
    lambda: c.call(203, "/readyz")[0] == 200 and held() > 5 and overview(c).get("settled"),
    60,
    "the replacement to hold replicas",
)
c.accept_all(203, everywhere())
say("the replacement serves; the first process wakes")
sig(c, signal.SIGCONT, "m3")
until(lambda: first.poll() is not None, 25)
answers = [c.status(203, p) for _ in range(3)]
say(
    "exit statuses:",
    first.poll(),
    later.poll(),
    "| the replacement: /readyz",
    c.call(203, "/readyz")[0],
    "an ack's status",
    answers,
    "payments",
    count(c.submit_all(203, everywhere())),
)
say("/v1/restartable", c.call(0, "/v1/restartable")[0])
show(c)
verdict(first.poll() is None, "the earlier twin goes on running")
