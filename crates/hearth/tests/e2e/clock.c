// Preloaded, this moves a process's wall clock by the seconds in the file that CLOCK_SHIFT names.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile int64_t *shift;

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) {
        shift = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY), 0);
        real = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += *shift;
    return result;
}
