// Records the times at which a core does not run, as when a virtual machine's host withholds it.
//
//   gcc -O2 stalls.c -o stalls -lpthread
//   stalls SECONDS [PERIOD_MS]
//
// Each core has a pinned real-time thread that wakes once a period. No ordinary thread can delay it, so if it is late, the core was away.
// A stall began at some time in the period before, so its length is given as the lateness and half a period. One that is
// shorter than a period may be missed. Each line of the output is: the Unix time of a stall's end, the core, and the length in ms.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static const double LEAST_LATENESS_S = 0.001;

typedef struct { double end, length; } Stall;
typedef struct { pthread_t thread; int number, count; Stall *stalls; } Core;

static double period, last;

static double read_clock(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}

static void *watch(void *argument) {
    Core *core = argument;
    cpu_set_t own;
    CPU_ZERO(&own);
    CPU_SET(core->number, &own);
    if (sched_setaffinity(0, sizeof own, &own) || sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){50})) {
        perror("cannot pin a real-time thread");
        exit(1);
    }
    for (double now = read_clock(CLOCK_MONOTONIC); now < last;) {
        double due = now + period;
        struct timespec t = {due, (due - (long)due) * 1e9};
        while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, 0) == EINTR) {}
        now = read_clock(CLOCK_MONOTONIC);
        if (now - due >= LEAST_LATENESS_S) core->stalls[core->count++] = (Stall){read_clock(CLOCK_REALTIME), now - due + period / 2};
    }
    return 0;
}

int main(int argc, char **argv) {
    if (argc < 2) return fputs("usage: stalls SECONDS [PERIOD_MS]\n", stderr), 2;
    double seconds = atof(argv[1]);
    period = (argc > 2 ? atof(argv[2]) : 6) / 1e3;
    last = read_clock(CLOCK_MONOTONIC) + seconds;

    static Core cores[CPU_SETSIZE];
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    int count = 0;
    for (int number = 0; number < CPU_SETSIZE; number++) {
        if (!CPU_ISSET(number, &allowed)) continue;
        Core *core = &cores[count++];
        *core = (Core){.number = number, .stalls = malloc((seconds / period + 2) * sizeof(Stall))};
        pthread_create(&core->thread, 0, watch, core);
    }
    for (int i = 0; i < count; i++) pthread_join(cores[i].thread, 0);
    printf("# %d cores, and %.4f of a core for this program\n", count, read_clock(CLOCK_PROCESS_CPUTIME_ID) / seconds);
    for (Core *core = cores; core < cores + count; core++)
        for (Stall *it = core->stalls; it < core->stalls + core->count; it++) printf("%.4f %d %.1f\n", it->end, core->number, it->length * 1e3);
}
