// Preloaded into a node, this stops the thread that writes its checkpoints and snapshots. Its log goes on.
//
// FAULT_SIZE_FILE names a file of eight bytes. While they are not zero, that thread opens no file.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static const volatile int64_t *is_held;

__attribute__((constructor)) static void map_flag(void) {
    int file = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_SIZE_FILE"), O_RDONLY);
    void *mapped = mmap(NULL, sizeof *is_held, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    is_held = mapped;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & (O_CREAT | O_TMPFILE) ? va_arg(rest, int) : 0;
    va_end(rest);
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    while (is_held && *is_held && strstr(thread, "files")) usleep(10000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
