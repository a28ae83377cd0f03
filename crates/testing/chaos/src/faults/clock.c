// Preloaded into a node, this shifts its wall clock and leaves the machine's alone.
//
// FAULT_SIZE_FILE names a file of eight bytes: a signed number of seconds, in the machine's byte order. The file is
// mapped, so a change to it takes effect at once.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock_gettime)(clockid_t, struct timespec *);
static const volatile int64_t *offset_s;

__attribute__((constructor)) static void map_offset(void) {
    int file = open(getenv("FAULT_SIZE_FILE"), O_RDONLY);
    void *mapped = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    offset_s = mapped;
    true_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // Another library's constructor may ask before ours has run.
    if (!true_clock_gettime) return syscall(SYS_clock_gettime, clock, time);
    int result = true_clock_gettime(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += *offset_s;
    return result;
}
