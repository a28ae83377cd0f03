# Takes about 40 s.
# May not show: it depends on timing.
"""One node's syncs hang under load. Its probes are asked each half second. `control`: its disk is sound, and its probes must pass."""

from labs.secure import *

open("hang.c", "w").write(r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HANG"), F_OK)) usleep(50000); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { if (fcntl(fd, F_GETFL) & O_DSYNC) hang(); return syscall(SYS_pwrite64, fd, b, n, at); }
""")
sp.run(["cc", "-shared", "-fPIC", "-o", "hang.so", "hang.c"], check=True)
c = Cluster().init()
c.env["m2"] = {"LD_PRELOAD": DIR + "/hang.so", "HANG": DIR + "/hung"}
c.start()
c.use(0, 1)
owner = new_key()


def load():
    while True:
        c.client.submit_all([c.sign(c.minting([(owner, 1)]), c.issuer) for _ in range(20)])
        time.sleep(0.1)


background(load)
time.sleep(2)
if not CONTROL:
    open("hung", "w").close()
began, passed, answers = time.time(), 0, []
while time.time() < began + 25 and c.procs["m2"].poll() is None:
    if [c.call(2, it)[0] for it in ("/livez", "/readyz")] == [200, 200]:
        passed = time.time() - began
    answers.append(c.submit(2, c.sign(c.minting([(owner, 1)]), c.issuer), timeout=3))
    time.sleep(0.5)
say(f"both probes last passed {passed:.0f} s after the start; payments sent to that node:", count(answers))
if CONTROL:
    verdict(passed < 20, "a sound node fails its probes")
need(lambda: c.procs["m2"].poll() is not None or passed < 10, 30, "sign that the syncs hung")
say(c.log("m2").splitlines()[-1])
verdict(
    passed > 10,
    f"a node whose disk hangs passes both probes for over {passed:.0f} s, where the manual says 5",
)
