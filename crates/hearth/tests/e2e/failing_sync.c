// While the file COUNTDOWN exists, each sync takes a byte off it, and the one that empties it fails.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    struct stat left;
    if (stat(COUNTDOWN, &left) == 0 && left.st_size > 0 &&
        truncate(COUNTDOWN, left.st_size - 1) == 0 && left.st_size == 1) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }
