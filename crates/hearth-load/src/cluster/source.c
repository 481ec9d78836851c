// Preloaded into a relay, so that it dials from the address in HEARTH_LOAD_SOURCE, as it would on a
// machine of its own.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *to, socklen_t length) {
    struct sockaddr_in from = {.sin_family = AF_INET};
    const char *source = getenv("HEARTH_LOAD_SOURCE");
    if (to->sa_family == AF_INET && source && inet_pton(AF_INET, source, &from.sin_addr) == 1)
        bind(socket, (struct sockaddr *)&from, sizeof from);
    return syscall(SYS_connect, socket, to, length);
}
