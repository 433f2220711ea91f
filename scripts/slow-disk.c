// A model of a slower disk, for benchmarks. Preloaded into a lab's nodes, it lengthens each fdatasync.
//
// The file `disk-speed` beside a node's data directory holds "MILLISECONDS MB_PER_SECOND". A sync takes at
// least the first, plus the time for what its thread has written since its last. The file may change at any time.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double newly_written_bytes(void) {
    static __thread double before;
    double now = before;
    FILE *counts = fopen("/proc/thread-self/io", "re");
    if (counts) {
        fscanf(counts, "rchar: %*f wchar: %lf", &now);
        fclose(counts);
    }
    double bytes = now - before;
    before = now;
    return bytes;
}

static double seconds_to_sync(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *data = readlink(link, path, sizeof path - 16) > 0 ? strstr(path, "/data/") : NULL;
    if (!data) return 0;
    strcpy(data, "/disk-speed");
    FILE *speed = fopen(path, "re");
    double bytes = newly_written_bytes(), milliseconds, mb_s;
    if (!speed) return 0;
    int fields = fscanf(speed, "%lf %lf", &milliseconds, &mb_s);
    fclose(speed);
    return fields == 2 ? milliseconds / 1e3 + bytes / (mb_s * 1e6) : 0;
}

int fdatasync(int descriptor) {
    struct timespec end;
    clock_gettime(CLOCK_MONOTONIC, &end);
    long long nanos = end.tv_nsec + (long long)(seconds_to_sync(descriptor) * 1e9);
    end.tv_sec += nanos / 1000000000;
    end.tv_nsec = nanos % 1000000000;
    int outcome = syscall(SYS_fdatasync, descriptor);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL);
    return outcome;
}
