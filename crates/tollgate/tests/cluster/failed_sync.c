// Preloaded into a node, this fails a sync as Linux does: once, and with the unsynced writes lost.
//
// FAIL_SYNC names a symbolic link to a pattern. The next sync of a path that matches it fails, and removes the link.

#define _GNU_SOURCE
#include <errno.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MOST_FILES 4096

// For each descriptor, where its unsynced writes begin. A node only ever appends.
static struct {
    ino_t inode;
    off_t from;
} unsynced[MOST_FILES];

// Zero for anything but a regular file.
static ino_t inode_of(int fd) {
    struct stat file;
    return fd < MOST_FILES && fstat(fd, &file) == 0 && S_ISREG(file.st_mode) ? file.st_ino : 0;
}

static void note_write(int fd, off_t at) {
    ino_t inode = inode_of(fd);
    if (inode != 0 && unsynced[fd].inode != inode) {
        unsynced[fd].inode = inode;
        unsynced[fd].from = at;
    }
}

static int must_fail(int fd) {
    char pattern[PATH_MAX] = {0}, link[32], path[PATH_MAX] = {0};
    const char *order = getenv("FAIL_SYNC");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(order, pattern, sizeof pattern - 1) > 0 && readlink(link, path, sizeof path - 1) > 0 &&
           fnmatch(pattern, path, 0) == 0 && unlink(order) == 0;
}

static int sync_or_fail(long call, int fd) {
    ino_t inode = inode_of(fd);
    int is_dirty = inode != 0 && unsynced[fd].inode == inode;
    if (is_dirty) unsynced[fd].inode = 0;
    if (!must_fail(fd)) return syscall(call, fd);
    if (is_dirty && ftruncate(fd, unsynced[fd].from) != 0) abort();
    errno = EIO;
    return -1;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    note_write(fd, lseek(fd, 0, SEEK_CUR));
    return syscall(SYS_write, fd, bytes, count);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
    note_write(fd, at);
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}

int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
