// Preloaded, this gives the name twofold.test the addresses 127.0.0.2 and 127.0.0.1, in that order.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || strcmp(name, "twofold.test")) return real(name, port, hints, found);
    int result = real("127.0.0.2", port, hints, found);
    return result ? result : real("127.0.0.1", port, hints, &(*found)->ai_next);
}
