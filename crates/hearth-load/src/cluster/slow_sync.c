/* Preloaded into a node, to delay or fail its syncs from outside its code.
 *
 * HEARTH_LOAD_SYNC_DIAL names a file of three 64-bit numbers, which the load tool shares:
 * the delay in microseconds, a count of the syncs that came through here, and whether they fail. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static uint64_t *dial;

__attribute__((constructor)) static void map_dial(void) {
    const char *path = getenv("HEARTH_LOAD_SYNC_DIAL");
    int fd = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
    if (fd < 0) return;
    void *mapped = mmap(NULL, 3 * sizeof *dial, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (mapped != MAP_FAILED) dial = mapped;
    close(fd);
}

/* A long delay is slept in steps, so that it ends soon after the dial is turned down. */
#define STEP_MICROS 100000

static int sync_by_dial(long call, int fd) {
    if (!dial) return syscall(call, fd);
    __atomic_fetch_add(&dial[1], 1, __ATOMIC_RELAXED);
    uint64_t slept = 0, micros;
    while (slept < (micros = __atomic_load_n(&dial[0], __ATOMIC_RELAXED))) {
        uint64_t step = micros - slept < STEP_MICROS ? micros - slept : STEP_MICROS;
        struct timespec left = {0, step * 1000};
        while (nanosleep(&left, &left) && errno == EINTR) {}
        slept += step;
    }
    if (!__atomic_load_n(&dial[2], __ATOMIC_RELAXED)) return syscall(call, fd);
    errno = EIO;
    return -1;
}

int fsync(int fd) {
    return sync_by_dial(SYS_fsync, fd);
}

int fdatasync(int fd) {
    return sync_by_dial(SYS_fdatasync, fd);
}
