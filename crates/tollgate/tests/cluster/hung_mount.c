// Preloaded into a node, this makes files hang as on a hard mount whose server is down.
//
// HUNG_MOUNT names a symbolic link to the beginning of a path. While the link exists, no such file can be opened.

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int hangs(const char *path) {
    char start[PATH_MAX];
    ssize_t length = readlink(getenv("HUNG_MOUNT"), start, sizeof start);
    return length > 0 && strncmp(path, start, length) == 0;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    while (hangs(path)) usleep(100000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
