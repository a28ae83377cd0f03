# Takes about 50 s.
# May not show: it depends on timing.
"""Every disk takes a second to sync, under a light load. Nothing fails, so no status or read-back of an acked payment may be
refused. In the control the disks are quick."""

from labs.secure import *

open("slow.c", "w").write(r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void linger(void) { if (!access(getenv("SLOW"), F_OK)) usleep(1000000); }
int fdatasync(int fd) { linger(); return syscall(SYS_fdatasync, fd); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { if (fcntl(fd, F_GETFL) & O_DSYNC) linger(); return syscall(SYS_pwrite64, fd, b, n, at); }
""")
sp.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "slow.c"], check=True)
c = Cluster().init()
c.env = {it: {"LD_PRELOAD": DIR + "/slow.so", "SLOW": DIR + "/slow"} for it in c.nodes + c.witnesses}
c.start()
owner, answers = new_key(), []
acked = c.mint((owner, 1)).id
if not CONTROL:
    open("slow", "w").close()


def read(n, what):
    answers.append((what or "/status", c.call(n, f"/v1/payments/{acked}{what}")[1].get("code", "answered")))


for n in range(400):
    for _ in range(4):
        background(c.submit, n % 3, c.sign(c.minting([(owner, 1)]), c.issuer))
    background(read, n % 3, "/record" * (n % 2))
    time.sleep(0.1)
verdict(
    any(code == "no_majority" for _, code in answers),
    f"an acked payment is refused though nothing has failed: {count(list(answers))}",
)
