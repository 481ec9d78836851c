// Kills the process at its step number $STEP. A step ends when a name is durable, or a POST is answered.
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int steps, has_posted;

static void step(void) {
    if (++steps == atoi(getenv(STEP))) raise(SIGKILL);
}

int fsync(int fd) {
    struct stat found;
    int result = syscall(SYS_fsync, fd);
    if (fstat(fd, &found) == 0 && S_ISDIR(found.st_mode)) step();
    return result;
}

ssize_t send(int fd, const void *bytes, size_t size, int flags) {
    has_posted |= size > 5 && memcmp(bytes, "POST ", 5) == 0;
    return syscall(SYS_sendto, fd, bytes, size, flags, 0, 0);
}

ssize_t recv(int fd, void *bytes, size_t size, int flags) {
    ssize_t result = syscall(SYS_recvfrom, fd, bytes, size, flags, 0, 0);
    if (result > 0 && has_posted) has_posted = 0, step();
    return result;
}
