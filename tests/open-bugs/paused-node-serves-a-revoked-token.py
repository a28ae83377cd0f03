# Takes about 15 s.
# May not show: it depends on timing.
"""m0 is paused with both its clocks while a token is revoked, and wakes cut off from the others. control: its clocks ran on."""

import struct

from labs.wallets import *

open("shift.c", "w").write(r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long zero[2], *by = zero;
__attribute__((constructor)) static void map(void) { by = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("SHIFT"), O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *t) {
    int r = syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) t->tv_sec += by[0];
    if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_BOOTTIME) t->tv_sec += by[1];
    return r;
}""")
sp.run(["cc", "-shared", "-fPIC", "-o", "shift.so", "shift.c"], check=True)
open("shift", "wb").write(bytes(16))
SHIFTED = {"LD_PRELOAD": DIR + "/shift.so", "SHIFT": DIR + "/shift"}


def shift(wall_s, monotonic_s=0):
    with open("shift", "r+b") as f:
        f.write(struct.pack("qq", wall_s, monotonic_s))


c = Cluster()
c.env = lambda it: SHIFTED if it == "m0" else {}
c.init().start()
wallets("ann")
paid, secret = wj("ann", "mint", 5)["id"], open(token("old", "--scope", "pay,metrics")).read().strip()
ask = lambda: [
    c.call(0, it, secret)[0] for it in (f"/v1/payments/{paid}", "/metrics", f"/v1/payments/{paid}/record")
]
need(lambda: ask() == [200] * 3, 10, "answers")
c.signal(signal.SIGSTOP, "m0")
began = time.time()
tg("credential", "revoke", "old", "--endpoints", c.url(1))
c.signal(signal.SIGSTOP, "m1", "m2")
time.sleep(1.05 - (time.time() - began) % 1)
gone = 0 if CONTROL else -int(time.time() - began)
shift(gone, gone)
c.signal(signal.SIGCONT, "m0")
say("a status, the metrics and a read-back get", got := ask())
verdict(200 in got, "a token is served after `revoke` has returned")
