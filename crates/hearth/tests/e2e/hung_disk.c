// A read, write or sync of a file waits while its folder's own folder holds a file called MARK.
#define _GNU_SOURCE
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifndef MARK
#define MARK "hung"
#endif

static void hang(int fd) {
    char link[32], file[PATH_MAX] = {0}, mark[PATH_MAX + 32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, file, sizeof file - 1) < 0) return;
    snprintf(mark, sizeof mark, "%s/%s", dirname(dirname(file)), MARK);
    while (access(mark, F_OK) == 0) usleep(50000);
}

ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    hang(fd);
    return syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    hang(fd);
    return syscall(SYS_pwrite64, fd, from, size, at);
}

int fdatasync(int fd) {
    hang(fd);
    return syscall(SYS_fdatasync, fd);
}
