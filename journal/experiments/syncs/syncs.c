// What a write and its sync cost, for each way of keeping a log file.
// cc -O2 syncs.c -o syncs && ./syncs FILE
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WRITES = 1500 };

static double now_us(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int ascending(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static void pass(const char *name, const char *path, int flags, size_t size) {
    static double took[WRITES];
    char *bytes = aligned_alloc(4096, size);
    memset(bytes, 7, size);
    int file = open(path, O_WRONLY | O_CREAT | flags, 0600);
    double cpu = now_us(CLOCK_THREAD_CPUTIME_ID);
    for (int at = 0; at < WRITES; at++) {
        double start = now_us(CLOCK_MONOTONIC);
        if (pwrite(file, bytes, size, at * size) != (ssize_t)size || fdatasync(file)) exit(1);
        took[at] = now_us(CLOCK_MONOTONIC) - start;
    }
    cpu = (now_us(CLOCK_THREAD_CPUTIME_ID) - cpu) / WRITES;
    qsort(took, WRITES, sizeof *took, ascending);
    printf("%-18s %6zu B  cpu %4.0f  p50 %4.0f  p99 %5.0f us\n", name, size, cpu, took[WRITES / 2],
           took[WRITES * 99 / 100]);
    close(file);
    free(bytes);
}

int main(int count, char **arguments) {
    if (count != 2) return 2;
    for (size_t size = 4096; size <= 65536; size *= 16) {
        pass("append", arguments[1], O_TRUNC, size);
        pass("overwrite", arguments[1], 0, size);
        pass("overwrite, direct", arguments[1], O_DIRECT, size);
        pass("append, direct", arguments[1], O_TRUNC | O_DIRECT, size);
    }
    return unlink(arguments[1]);
}
