"""Every shard of a node has new texts, and its disk then hangs at the first sync of a shard's marks. No other shard queues a sync behind that.
On a disk that does one thing at a time, each write of the log would wait for all of them. It needs a C compiler.

Promise: storage.md (a slow disk makes each edit wait for a few syncs).
"""
from core_rig import *
from wire import *

SHARDS = 16
HUNG_MARKS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* A sync of a shard's marks waits for as long as the file $HUNG exists. */
int fdatasync(int fd) {
    char link[32], file[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, file, sizeof file - 1) > 0 && strstr(file, "/marks-"))
        while (!access(getenv("HUNG"), F_OK)) usleep(50000);
    return syscall(SYS_fdatasync, fd);
}
"""

with Rig(1, shards=SHARDS) as rig:
    shim, hung = rig.dir / "disk.so", rig.dir / "hung"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=HUNG_MARKS, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(shim), HUNG=str(hung))
    [node] = rig.init().nodes
    writer, bodies = Client(node.address), node.dir / "data/bodies"
    groups = [(owner, *writer.found(owner, "g")) for owner in (someone() for _ in range(SHARDS))]
    hung.touch()
    for owner, group, [channel] in groups:
        writer.post(owner, group, channel, [mark()])
    drafts = lambda: len(list(bodies.glob("marks-*.draft")))
    until(drafts, 120, "a shard stores its marks")
    # All were due within a few seconds of each other.
    until(lambda: drafts() > SHARDS // 4, 10)
    finding(drafts() <= SHARDS // 4, f"{drafts()} of {SHARDS} shards have a sync of their marks waiting")
