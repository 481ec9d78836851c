// What it costs to send one frame to many loopback sockets: by write, or by sendfile from one
// shared memory file. Usage: sends write|sendfile SOCKETS FRAME_BYTES INTERVAL_MS
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { READERS = 4, ROUNDS = 40 };

static double cpu_us(int who) {
  struct rusage use;
  getrusage(who, &use);
  return (use.ru_utime.tv_sec + use.ru_stime.tv_sec) * 1e6 + use.ru_utime.tv_usec + use.ru_stime.tv_usec;
}

static void read_all(struct sockaddr_in *address, int sockets) {
  static char buffer[1 << 18];
  int poller = epoll_create1(0);
  for (int i = 0; i < sockets; i++) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(fd, (void *)address, sizeof *address)) exit(1);
    epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}});
  }
  for (struct epoll_event ready[64];;)
    for (int i = 0, count = epoll_wait(poller, ready, 64, -1); i < count; i++)
      if (read(ready[i].data.fd, buffer, sizeof buffer) <= 0) exit(0);
}

int main(int count, char **args) {
  if (count != 5) return 2;
  int by_file = !strcmp(args[1], "sendfile"), sockets = atoi(args[2]), bytes = atoi(args[3]), one = 1;
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), *fds = calloc(sockets, sizeof *fds);
  if (bind(listener, (void *)&address, length) || listen(listener, 4096)) return 1;
  getsockname(listener, (void *)&address, &length);
  for (int i = 0; i < READERS; i++)
    if (!fork()) read_all(&address, sockets / READERS);
  for (int i = 0; i < sockets; i++) {
    fds[i] = accept(listener, 0, 0);
    setsockopt(fds[i], IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
  }
  char *frame = memset(malloc(bytes), 7, bytes);
  double before_us = cpu_us(RUSAGE_SELF);
  for (int round = 0; round < ROUNDS; round++) {
    int file = memfd_create("frame", 0);
    if (by_file && write(file, frame, bytes) != bytes) return 1;
    for (int i = 0; i < sockets; i++)
      for (off_t sent = 0; sent < bytes;)
        if (by_file) sendfile(fds[i], file, &sent, bytes - sent);
        else sent += write(fds[i], frame + sent, bytes - sent);
    close(file);
    usleep(1000 * atoi(args[4]));
  }
  double sends = (double)ROUNDS * sockets, sender_us = cpu_us(RUSAGE_SELF) - before_us;
  for (int i = 0; i < sockets; i++) close(fds[i]);
  while (wait(0) > 0) {}
  printf("%s of %d bytes: sender %.1f us, reader %.1f us\n", args[1], bytes, sender_us / sends,
         cpu_us(RUSAGE_CHILDREN) / sends);
}
