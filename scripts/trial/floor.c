// The least that a write through FUSE can cost: a server that does nothing, on a mount of one file that is attached nowhere.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>
static int device; static char *how; static long counts[64]; static volatile int caller_cpu; static long apart;
#define HAS(w) (strstr(how, w) != 0)
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static void pin(int cpu) { cpu_set_t s; CPU_ZERO(&s); CPU_SET(cpu, &s); sched_setaffinity(0, sizeof s, &s); }
static long looks; static double answered;
static int core_of(int thread) { static int fd; char t[1024]; if (!fd) { sprintf(t, "/proc/%d/task/%d/stat", thread, thread); fd = open(t, O_RDONLY); }
 t[pread(fd, t, 1023, 0)] = 0; char *p = strrchr(t, ')'); for (int i = 0; i < 37; i++) p = strchr(p + 1, ' '); return atoi(p); }
static double in_reply; static int first;
static void *serve(void *_) {
    static char buffer[(1 << 20) + 4096];
    int polls = HAS("poll"), yields = HAS("yield"), follows = HAS("follow"), at = -1;
    if (HAS("same") || HAS("apart") || HAS("srvpin")) pin(first);
    if (HAS("idle")) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
    if (HAS("batch")) sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0});
    if (HAS("n10")) setpriority(PRIO_PROCESS, 0, -10); if (HAS("n20")) setpriority(PRIO_PROCESS, 0, -20);
    if (polls || yields || HAS("spin")) fcntl(device, F_SETFL, O_NONBLOCK);
    for (;;) {
        if (read(device, buffer, sizeof buffer) < 0) {
            if (errno == ENODEV) return 0;
            if (polls) poll(&(struct pollfd){device, POLLIN}, 1, -1);
            if (yields) sched_yield();
            continue;
        }
        struct fuse_in_header *in = (void *)buffer;
        union { struct fuse_init_out init; struct fuse_attr_out attr; struct fuse_open_out open; struct fuse_write_out write; } out = {0};
        int len = 0, error = 0; counts[in->opcode % 64]++;
        switch (in->opcode) {
        case FUSE_INIT: out.init = (struct fuse_init_out){7, 31, .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES | FUSE_HANDLE_KILLPRIV_V2, .max_write = 1 << 20, .max_pages = 256}; len = sizeof out.init; break;
        case FUSE_GETATTR: out.attr.attr.mode = S_IFREG | 0600; out.attr.attr.nlink = 1; len = sizeof out.attr; break;
        case FUSE_OPEN: out.open.open_flags = HAS("direct") ? FOPEN_DIRECT_IO : 0; len = sizeof out.open; break;
        case FUSE_WRITE: out.write.size = ((struct fuse_write_in *)(in + 1))->size; len = sizeof out.write; 
            if (follows && now() - answered > 20) { int cpu = core_of(in->pid); looks++; if (cpu != at) pin(at = cpu); }
            for (double t = now(); HAS("work") && now() - t < 3;) {}
            apart += sched_getcpu() != caller_cpu; break;
        default: error = -ENOSYS;
        }
        struct fuse_out_header head = {sizeof head + len, error, in->unique};
        double t = now();
        writev(device, (struct iovec[]){{&head, sizeof head}, {&out, len}}, 2);
        in_reply += (answered = now()) - t;
    }
}
int main(int c, char **v) {
    how = v[1]; int call = c > 2 ? atoi(v[2]) : 4096, n = 50000000 / call; char text[99]; static char bytes[1 << 20];
    cpu_set_t s; sched_getaffinity(0, sizeof s, &s); while (!CPU_ISSET(first, &s)) first++;
    device = open("/dev/fuse", O_RDWR);
    int fs = fsopen("fuse", 0); sprintf(text, "%d", device);
    fsconfig(fs, FSCONFIG_SET_STRING, "fd", text, 0); fsconfig(fs, FSCONFIG_SET_STRING, "rootmode", "100000", 0);
    fsconfig(fs, FSCONFIG_SET_STRING, "user_id", "0", 0); fsconfig(fs, FSCONFIG_SET_STRING, "group_id", "0", 0);
    if (fsconfig(fs, FSCONFIG_CMD_CREATE, 0, 0, 0)) err(1, "mount");
    sprintf(text, "/proc/self/fd/%d", fsmount(fs, 0, 0));
    pthread_t t; pthread_create(&t, 0, serve, 0);
    if (HAS("same")) pin(first); if (HAS("apart")) pin(first + 2);
    if (HAS("loan")) setpriority(PRIO_PROCESS, 0, -10);
    int file = open(text, O_WRONLY); if (file < 0) err(1, "open");
    double began = now(); int moves = 0;
    for (int i = 0; i < n; i++) { for (double t = now(); HAS("think") && now() - t < 8;) {} int cpu = sched_getcpu(); moves += cpu != caller_cpu; caller_cpu = cpu; if (write(file, bytes, call) != call) err(1, "write"); }
    printf("%-26s %5.1f us a call; reply %.1f; moves %d apart %ld looks %ld\n", how, (now() - began) / n, in_reply / n, moves, apart, looks);
    close(file); _exit(fflush(stdout));
}
