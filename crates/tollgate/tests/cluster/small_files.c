// Preloaded into a program, this appends the inode of everything that it syncs to the file that SYNC_LOG names.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    struct stat file;
    int log = open(getenv("SYNC_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (fstat(fd, &file) == 0) {
        dprintf(log, "%llu\n", (unsigned long long)file.st_ino);
    }
    close(log);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    return fsync(fd);
}
