// Holds the first lane, when it next reads the clock, for as long as the file named in STUCK_WHILE exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    char thread[16] = "";
    if (clock == CLOCK_REALTIME && prctl(PR_GET_NAME, thread) == 0 && strcmp(thread, "lane-0") == 0) {
        while (access(getenv("STUCK_WHILE"), F_OK) == 0) {
            usleep(10000);
        }
    }
    return syscall(SYS_clock_gettime, clock, time);
}
