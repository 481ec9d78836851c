// Makes a process take more processor time over the same work, by spinning in each memcpy.
#include <string.h>

void *memcpy(void *to, const void *from, size_t size) {
    for (volatile int spins = 0; spins < 2500; spins++) {}
    return memmove(to, from, size);
}
