// Preloaded into a child process by `shim.rs`. It interferes with the calls on files under $DATA.
//
// $FAIL_READ=N   the Nth read or stat fails with EIO
// $DIE_AT=N      the process is killed before its Nth rename, unlink, mkdir or sync
// $HOLD_READS    the Nth read by the thread named "reader" removes the file `before-N`, and waits while `hold-N` exists
// $TRACE         each write and sync is printed, with the name of its file
// $RECORD        each write, sync and unlink is printed, a write with its bytes
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_ours(const char *path) {
    const char *data = getenv("DATA");
    return data && path && !strncmp(path, data, strlen(data));
}

static char *path_of(int file) {
    static __thread char path[1024];
    char link[40];
    sprintf(link, "/proc/self/fd/%d", file);
    long length = readlink(link, path, sizeof path - 1);
    path[length < 0 ? 0 : length] = 0;
    return path;
}

static int is_due(const char *variable, atomic_long *calls, const char *path) {
    if (!is_ours(path) || !getenv(variable) || ++*calls != atol(getenv(variable))) return 0;
    return dprintf(1, "\ninterfered with %s\n", path), 1;
}

static void hold(void) {
    static int reads;
    char name[1024];
    snprintf(name, sizeof name, "%s/before-%d", getenv("DATA"), ++reads);
    unlink(name);
    snprintf(name, sizeof name, "%s/hold-%d", getenv("DATA"), reads);
    while (!access(name, F_OK)) usleep(1000);
}

static int read_fails(const char *path) {
    static atomic_long calls;
    char thread[16] = "";
    if (getenv("HOLD_READS") && !prctl(PR_GET_NAME, thread) && !strcmp(thread, "reader")) hold();
    return is_due("FAIL_READ", &calls, path) && (errno = EIO);
}

static void change(const char *path) {
    static atomic_long calls;
    if (is_due("DIE_AT", &calls, path)) for (;;) kill(getpid(), SIGKILL);
}

static void trace(const char *call, int file, long offset) {
    if (getenv("TRACE") && is_ours(path_of(file))) dprintf(1, "\n%s %ld %s\n", call, offset, path_of(file));
}

static void record(const char *call, const char *path, long offset, const unsigned char *bytes, size_t length) {
    if (!getenv("RECORD") || !is_ours(path)) return;
    char *hex = calloc(2 * length + 1, 1);
    for (size_t at = 0; at < 2 * length; at++) hex[at] = "0123456789abcdef"[bytes[at / 2] >> (at % 2 ? 0 : 4) & 15];
    flockfile(stdout);
    printf("\ncall %s .%s %ld %s\n", call, path + strlen(getenv("DATA")), offset, hex);
    fflush(stdout);
    funlockfile(stdout);
    free(hex);
}

ssize_t read(int file, void *bytes, size_t length) {
    return read_fails(path_of(file)) ? -1 : syscall(SYS_read, file, bytes, length);
}

ssize_t pread(int file, void *bytes, size_t length, off_t offset) {
    return read_fails(path_of(file)) ? -1 : syscall(SYS_pread64, file, bytes, length, offset);
}

ssize_t pread64(int file, void *bytes, size_t length, off_t offset) { return pread(file, bytes, length, offset); }

// The C library declares that the path is never null, but Rust passes null to find out whether the call exists.
int failing_statx(int folder, const char *path, int flags, unsigned mask, void *found) __asm__("statx");
int failing_statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    return read_fails(path) ? -1 : syscall(SYS_statx, folder, path, flags, mask, found);
}

ssize_t pwrite(int file, const void *bytes, size_t length, off_t offset) {
    // A write of the log begins with the length of its outline, and a blank sector with zeros.
    trace(length < 4 || memcmp(bytes, "\0\0\0", 4) ? "write" : "stamps", file, offset);
    record("write", path_of(file), offset, bytes, length);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) { return pwrite(file, bytes, length, offset); }

static int sync_by(long call, int file) {
    change(path_of(file));
    int result = syscall(call, file);
    if (!result) trace("sync", file, 0), record("sync", path_of(file), 0, 0, 0);
    return result;
}

int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
int rename(const char *from, const char *to) { return change(from), syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0); }
int unlink(const char *path) { return change(path), record("unlink", path, 0, 0, 0), syscall(SYS_unlinkat, AT_FDCWD, path, 0); }
int mkdir(const char *path, mode_t mode) { return change(path), syscall(SYS_mkdirat, AT_FDCWD, path, mode); }
