/* Preloaded into a node, to delay its syncs from outside its code.
 *
 * HEARTH_LOAD_SYNC_DIAL names a file of two 64-bit numbers, which the load tool shares:
 * the delay in microseconds, and a count of the syncs that came through here. */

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
    void *mapped = mmap(NULL, 2 * sizeof *dial, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (mapped != MAP_FAILED) dial = mapped;
    close(fd);
}

static void delay(void) {
    if (!dial) return;
    __atomic_fetch_add(&dial[1], 1, __ATOMIC_RELAXED);
    uint64_t micros = __atomic_load_n(&dial[0], __ATOMIC_RELAXED);
    struct timespec left = {micros / 1000000, micros % 1000000 * 1000};
    while (micros && nanosleep(&left, &left) && errno == EINTR) {}
}

int fsync(int fd) {
    delay();
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    delay();
    return syscall(SYS_fdatasync, fd);
}
