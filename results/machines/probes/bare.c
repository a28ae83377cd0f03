// A payment's fewest trips and syncs, with nothing else: no beat, no relays, no signatures, no TLS and no ledger.
// Its latency is the least that Tollgate's protocol could have on the same machines.
//
//   gcc -O2 bare.c -o bare -lpthread -lm
//   bare ME NODES WITNESSES ZONES RATE START SECONDS FILE PORT HOST...
//
// Run it on every HOST, with ME as its place in that list. The nodes come first, in teams of three, then the witnesses, in
// trios, and then the clients. The members of a team or trio are in zones 0, 1 and 2. If ZONES is 2, the last zone is down.
// Together the clients plan RATE payments a second, as a Poisson process, for SECONDS from the Unix time START.
// Each then prints a line for every payment: its planned second, its claims, and the ms from its plan to its answer, or inf.
//
// A client sends a payment to any node. That sends an Offer to the leader of the first input's team, which is the home, and a
// Claim to the leader of each other team that has an input. Those write, and send their grants to the home. It writes once it has
// them all, and replies through the node. A write is done when two replicas have synced it, and two witnesses have then
// synced its mark. So a payment makes 13 trips and waits for four syncs, or 8 and two if it has no claim.
#define _GNU_SOURCE
#include <fcntl.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { HOSTS = 512, MOST_INPUTS = 20, OPEN_WRITES = 1 << 16, OPEN_PAYMENTS = 1 << 22, LOG_SIZE = 8 << 20, PAGE = 4096, PATIENCE_S = 2 };
enum Kind { SUBMIT, OFFER, CLAIM, GRANT, REPLY, ANSWER, APPEND, APPENDED, MARK, MARKED };

typedef struct {
    uint32_t kind, from;
    uint32_t number; // a payment's, or the index of a write
    uint32_t client, node, home, claims;
    char padding[228]; // to a typical message's size
} Message;
typedef struct { int socket; size_t used; char bytes[64 * sizeof(Message)]; } Link;

static int me, nodes, witnesses, clients, zones;
static Link links[HOSTS];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; // for all that follows, and for sending

static void check(int is_fine, const char *what) {
    if (!is_fine) perror(what), exit(1);
}

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}

static int is_client(int host) { return host >= nodes + witnesses; }
static int is_up(int host) { return is_client(host) || host % 3 < zones; }
static int leader_of(int team) { return team * 3 + team % zones; }
static int first_witness_of(int node) { return nodes + node / 3 % (witnesses / 3) * 3; }

static void handle(Message message);

static void post(enum Kind kind, int to, Message message) {
    message.kind = kind, message.from = me;
    if (to == me) handle(message);
    else if (is_up(to)) send(links[to].socket, &message, sizeof message, MSG_NOSIGNAL);
}

// The log. One thread syncs all that has gathered, over blocks that the file already has, and itself sends the answers.

static pthread_cond_t has_unsynced = PTHREAD_COND_INITIALIZER;
static uint32_t owed[HOSTS]; // for each leader, the index that the next sync covers
static size_t unsynced_bytes;
static int log_file;

static void log_for(int leader, uint32_t index) {
    owed[leader] = index;
    unsynced_bytes += sizeof(Message);
    pthread_cond_signal(&has_unsynced);
}

static void *sync_log(void *unused) {
    static char bytes[LOG_SIZE];
    uint32_t covered[HOSTS];
    pthread_mutex_lock(&lock);
    for (size_t end = 0;;) {
        while (!unsynced_bytes) pthread_cond_wait(&has_unsynced, &lock);
        size_t size = fmin(unsynced_bytes, LOG_SIZE);
        memcpy(covered, owed, sizeof owed), memset(owed, 0, sizeof owed), unsynced_bytes = 0;
        pthread_mutex_unlock(&lock);

        if (end + size > LOG_SIZE) end = 0;
        check(pwrite(log_file, bytes, size, end) > 0 && !fdatasync(log_file), "cannot write the log");
        end += size;

        pthread_mutex_lock(&lock);
        for (int leader = 0; leader < nodes; leader++)
            if (covered[leader]) post(me < nodes ? APPENDED : MARKED, leader, (Message){.number = covered[leader]});
    }
    return unused;
}

static void open_log(const char *path) {
    static char page[PAGE];
    check((log_file = open(path, O_CREAT | O_EXCL | O_WRONLY, 0600)) >= 0 && !unlink(path), path);
    for (int i = 0; i < LOG_SIZE / PAGE; i++) check(write(log_file, page, PAGE) == PAGE, path);
    check(!fsync(log_file), path);
    pthread_t thread;
    pthread_create(&thread, 0, sync_log, 0);
}

// A leader.

static Message writes[OPEN_WRITES];
static uint32_t last_write, last_marked, last_done, appended[3], marked[3];
static uint8_t gathered[OPEN_PAYMENTS]; // at the home: how many of a payment's Offer and grants have come

static uint32_t held_by_two(const uint32_t at[3]) { return fmax(fmin(at[0], at[1]), fmin(fmax(at[0], at[1]), at[2])); }

static void begin_write(Message message) {
    writes[++last_write % OPEN_WRITES] = message;
    for (int i = 1; i <= 3; i++) post(APPEND, me / 3 * 3 + (me + i) % 3, (Message){.number = last_write});
}

static void mark_writes(void) {
    if (held_by_two(appended) == last_marked) return;
    last_marked = held_by_two(appended);
    for (int i = 0; i < 3; i++) post(MARK, first_witness_of(me) + i, (Message){.number = last_marked});
}

static void end_writes(void) {
    while (last_done < held_by_two(marked)) {
        Message done = writes[++last_done % OPEN_WRITES];
        if (done.kind == CLAIM) post(GRANT, done.home, done);
        else post(REPLY, done.node, done);
    }
}

// The node that takes a payment.

// As in workloads/gateways.toml.
static int draw_inputs(void) {
    double draw = drand48();
    return draw < 0.5 ? 1 : draw < 0.8 ? 2 : draw < 0.97 ? 3 + lrand48() % 3 : 6 + lrand48() % 15;
}

static void begin_payment(Message payment) {
    int leaders[MOST_INPUTS] = {0}, count = 0;
    for (int inputs = draw_inputs(); inputs > 0; inputs--) {
        int leader = leader_of(lrand48() % (nodes / 3)), is_new = 1;
        for (int i = 0; i < count; i++) is_new &= leaders[i] != leader;
        if (is_new) leaders[count++] = leader;
    }
    payment.node = me, payment.home = leaders[0], payment.claims = count - 1;
    for (int i = 1; i < count; i++) post(CLAIM, leaders[i], payment);
    post(OFFER, payment.home, payment);
}

// A client.

static struct Payment { double planned, answered; int claims; } *payments;

static void handle(Message message) {
    uint8_t *count = &gathered[message.number % OPEN_PAYMENTS];
    switch (message.kind) {
    case SUBMIT: begin_payment(message); break;
    case CLAIM: begin_write(message); break;
    case OFFER: case GRANT: if (++*count > message.claims) *count = 0, begin_write(message); break;
    case APPEND: case MARK: log_for(message.from, message.number); break;
    case APPENDED: appended[message.from % 3] = message.number, mark_writes(); break;
    case MARKED: marked[message.from % 3] = message.number, end_writes(); break;
    case REPLY: post(ANSWER, message.client, message); break;
    case ANSWER: payments[message.number / clients].answered = now(), payments[message.number / clients].claims = message.claims; break;
    }
}

static void receive_until(int poll, double time) {
    for (double left; (left = time - now()) > 0;) {
        struct epoll_event ready[64];
        int count = epoll_pwait2(poll, ready, 64, &(struct timespec){left, fmod(left, 1) * 1e9}, 0);
        for (int i = 0; i < count; i++) {
            Link *link = ready[i].data.ptr;
            long got = recv(link->socket, link->bytes + link->used, sizeof link->bytes - link->used, 0);
            if (got <= 0) { epoll_ctl(poll, EPOLL_CTL_DEL, link->socket, 0); continue; }
            size_t at = 0;
            pthread_mutex_lock(&lock);
            for (link->used += got; link->used - at >= sizeof(Message); at += sizeof(Message)) handle(*(Message *)(link->bytes + at));
            pthread_mutex_unlock(&lock);
            memmove(link->bytes, link->bytes + at, link->used -= at);
        }
    }
}

static void send_load(int poll, double rate, double start, double seconds) {
    uint32_t count = 0;
    payments = calloc(2 * rate * seconds + 100, sizeof *payments);
    for (double planned = start; (planned -= log(1 - drand48()) / rate) < start + seconds; count++) {
        receive_until(poll, planned);
        payments[count] = (struct Payment){planned, INFINITY, -1};
        int node = lrand48() % (nodes / 3) * 3 + lrand48() % zones;
        post(SUBMIT, node, (Message){.number = count * clients + me - nodes - witnesses, .client = me});
    }
    receive_until(poll, start + seconds + PATIENCE_S);
    for (struct Payment *it = payments; it < payments + count; it++)
        printf("%d %d %.2f\n", (int)(it->planned - start), it->claims, (it->answered - it->planned) * 1e3);
}

// Setting up. Every node has a link to everybody else. Host i listens on PORT + i, so that hosts may share a machine.

static int is_linked(int other) { return other != me && is_up(other) && (me < nodes || other < nodes); }

static int connect_to(const char *name, int port) {
    struct hostent *host = gethostbyname(name);
    check(host != 0, name);
    struct sockaddr_in address = {AF_INET, htons(port), *(struct in_addr *)host->h_addr, {0}};
    for (;; usleep(50000)) {
        int link = socket(AF_INET, SOCK_STREAM, 0);
        if (!connect(link, (struct sockaddr *)&address, sizeof address)) return link;
        close(link);
    }
}

static int link_all(char **names, int port) {
    int one = 1, hosts = nodes + witnesses + clients, listener = socket(AF_INET, SOCK_STREAM, 0), poll = epoll_create1(0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port + me)};
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
    check(!bind(listener, (struct sockaddr *)&address, sizeof address) && !listen(listener, HOSTS), "cannot listen");
    for (int other = 0; other < hosts; other++) {
        if (!is_linked(other)) continue;
        int who = other, link = other < me ? connect_to(names[other], port + other) : accept(listener, 0, 0);
        long said = other < me ? send(link, &me, sizeof me, 0) : recv(link, &who, sizeof who, MSG_WAITALL);
        check(said == sizeof me && who >= 0 && who < hosts, "cannot greet");
        links[who].socket = link;
        setsockopt(link, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
        epoll_ctl(poll, EPOLL_CTL_ADD, link, &(struct epoll_event){EPOLLIN, {.ptr = &links[who]}});
    }
    return poll;
}

int main(int argc, char **argv) {
    if (argc < 11 || argc - 10 > HOSTS) return fputs("usage: bare ME NODES WITNESSES ZONES RATE START SECONDS FILE PORT HOST...\n", stderr), 2;
    me = atoi(argv[1]), nodes = atoi(argv[2]), witnesses = atoi(argv[3]), zones = atoi(argv[4]), clients = argc - 10 - nodes - witnesses;
    double rate = atof(argv[5]), start = atof(argv[6]), seconds = atof(argv[7]);
    if (!is_up(me)) return 0;

    alarm(fmax(start + seconds - now(), 0) + PATIENCE_S + 3); // in case a host never comes
    srand48(start * HOSTS + me);
    prctl(PR_SET_TIMERSLACK, 1000);
    if (!is_client(me)) open_log(argv[8]);
    int poll = link_all(argv + 10, atoi(argv[9]));
    if (now() > start) return fputs("the links were not up by the start\n", stderr), 1;
    if (is_client(me)) send_load(poll, rate / clients, start, seconds);
    else receive_until(poll, start + seconds + PATIENCE_S);
}
