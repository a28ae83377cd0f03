# Takes about 90 s.
# May not show: it depends on timing.
"""A node whose syncs take 100 ms stops leading within 3 s, if the others are quick.

Nine one-lane nodes have a `leader_zone` and a steady load. The disks of that zone slow down to 150 ms a sync, over a
few seconds. The six other nodes stay quick. `control` slows only one node of the zone.

Teams count as busy from about 7,500 payments a second each. A low `mesh.packets_per_s` gets there with less."""

from labs import load as lab
from labs.load import *

SYNC_MS, RATE, PACKETS = 150, 1500, 200
SLOW = [0] if CONTROL else [0, 3, 6]

Path("slow.c").write_text("""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) {
    char text[16] = {0};
    int knob = open(getenv("SYNC_MS_FILE"), O_RDONLY);
    if (knob >= 0) { read(knob, text, 15); close(knob); usleep(1000 * atoi(text)); }
    return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
""")
sp.run(["cc", "-w", "-O", "-shared", "-fPIC", "-o", "slow.so", "slow.c"], check=True)
c = Cluster(
    9,
    top=f"mesh.packets_per_s={PACKETS}",
    cluster='leader_zone="z0"',
    env=lambda it: {"LD_PRELOAD": DIR + "/slow.so", "SYNC_MS_FILE": f"{DIR}/{it}.ms"},
)
c.settle()
led = lambda: [c.call(n, "/v1/node")[1].get("leaders") for n in range(9)]
words = [
    "bench",
    "--worthless-ledger",
    lab.LEDGER.hex(),
    "--coins",
    "50000",
    "--seconds",
    "200",
    "--rate",
    str(RATE),
]
words += ["--endpoints", c.environment()["TOLLGATE_ENDPOINTS"]]
PROCS.append(sp.Popen([BIN, *words], env=c.environment(), stdout=open("bench.out", "w"), stderr=sp.STDOUT))
need(lambda: "accepted a second" in Path("bench.out").read_text(), 90, "the load")
need(lambda: all(led()[n] >= 12 for n in (0, 3, 6)), 70, "the zone to lead every shard")
say("shards led by each node:", led())

ms = 20.0
while True:
    for n in SLOW:
        Path("knob").write_text(str(int(ms)))
        os.rename("knob", f"m{n}.ms")
    if ms >= SYNC_MS:
        break
    ms = min(SYNC_MS, ms * 1.1)
    time.sleep(0.4)
slow_since = now()
say(f"syncs take {SYNC_MS} ms on", *(f"m{n}" for n in SLOW))
until(lambda: not any(led()[n] for n in SLOW), 30, 0.5)
took = now() - slow_since
say("shards led by each node:", led())
print(*Path("bench.out").read_text().splitlines()[3:], sep="\n")
verdict(took > 6, f"a slow node went on leading beside quick followers (for {took:.0f} s; the promise is 3)")
