// Preloaded, this slows a process's disk. SLOW_FILE holds two numbers: nanoseconds for each byte, and milliseconds for each sync.
// Only processes whose command line has one of the words in SLOW_WHO are slowed.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static int64_t none[2]; static const volatile int64_t *how = none; static __thread int64_t unsynced;
__attribute__((constructor)) static void start(void) {
  char line[4096]; int f = open("/proc/self/cmdline", O_RDONLY), n = read(f, line, sizeof line); close(f);
  for (char *w = strtok(strdup(getenv("SLOW_WHO")), ","); w; w = strtok(0, ","))
    if (memmem(line, n, w, strlen(w))) { f = open(getenv("SLOW_FILE"), O_RDONLY); how = mmap(0, 16, PROT_READ, MAP_SHARED, f, 0); close(f); }
}
ssize_t pwrite64(int f, const void *b, size_t n, off64_t o) { unsynced += n; return syscall(SYS_pwrite64, f, b, n, o); }
int fdatasync(int f) { int64_t us = unsynced * how[0] / 1000 + 1000 * how[1]; unsynced = 0; if (us) usleep(us); return syscall(SYS_fdatasync, f); }
