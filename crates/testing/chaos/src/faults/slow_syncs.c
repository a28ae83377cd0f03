// Preloaded into a node, this makes each of its syncs take longer.
//
// FAULT_SIZE_FILE names a file of eight bytes: a number of milliseconds, in the machine's byte order.
// If THREAD is defined, only threads with that in their name are slowed.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifndef THREAD
#define THREAD ""
#endif

static const volatile int64_t *delay_ms;

__attribute__((constructor)) static void map_delay(void) {
    int file = open(getenv("FAULT_SIZE_FILE"), O_RDONLY);
    void *mapped = mmap(NULL, sizeof *delay_ms, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    delay_ms = mapped;
}

static int sync_late(long call, int file) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (*delay_ms > 0 && strstr(thread, THREAD)) usleep(1000 * *delay_ms);
    return syscall(call, file);
}

int fsync(int file) { return sync_late(SYS_fsync, file); }

int fdatasync(int file) { return sync_late(SYS_fdatasync, file); }
