// While the file FULL_WHILE exists, no file gets its name in a store of the archive.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_full(const char *path) {
    int is_store = strstr(path, "/archive/") || strstr(path, "/archive-mirror/");
    if (!is_store || access(getenv("FULL_WHILE"), F_OK) != 0) return 0;
    errno = ENOSPC;
    return 1;
}

int rename(const char *from, const char *to) {
    return is_full(to) ? -1 : renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    return is_full(to) ? -1 : syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
}
