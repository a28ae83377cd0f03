// Preloaded into a node, this makes it wait before it opens any file below the folder SLOW_FOLDER.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & (O_CREAT | O_TMPFILE) ? va_arg(rest, int) : 0;
    va_end(rest);
    if (strstr(path, getenv("SLOW_FOLDER"))) usleep(600000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
