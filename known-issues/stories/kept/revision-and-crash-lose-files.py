"""Ann corrects the captions of posts whose files `flush` confirmed long ago. The host's one node is killed just as those revisions get their numbers, and is
started again on its intact disk. Ann has gone offline. The new captions are there, and the files that both versions pin are on no node.

Promise: docs/guarantees.md 1 (only a withdrawal, a full cache or a disaster takes them from the host); docs/storage.md#texts.

A plain `kill -9` hit that moment in 4 tries of 10. Here a shim holds up the cache's write for a moment, so that the crash always comes before it.
CONTROL=1 lets that write through, and has the crash come once the revisions are called saved.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *
from wire import Client, someone
TRIES, EACH = 3, 6
SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* A write to the caches, but not to their journal, waits for as long as the file $HELD exists. */
ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    char link[40], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/bodies/") && !strstr(path, "/journal/"))
        while (!access(getenv("HELD"), F_OK)) usleep(10000);
    return syscall(SYS_pwrite64, fd, from, size, at);
}
"""

with Rig(nodes=1, shards=1) as rig:
    shim, held = rig.dir / "disk.so", rig.dir / "held"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(shim), HELD=str(held))
    rig.init()
    node = rig.nodes[0]
    other, me = Client(node.address), someone()
    elsewhere, (channel,) = other.found(me, "Another group")
    for _ in range(10):  # A cache of 100 MB, which takes a moment to read at a start.
        other.post(me, elsewhere, channel, ["x" * 50_000] * 200)
    ann, bob = rig.home("ann"), rig.home("bob")
    group, files = ann.found(), {}
    bob.join(group)
    for n in range(TRIES * EACH):
        file = secrets.token_bytes(5_000)
        files[ann.post(group, f"plan {n}", file=file)["uri"]] = file

    def opens(uri):
        with contextlib.suppress(Refused, Down):
            return unblob(bob.api("get-attachment", group=group, post=uri, file=0)["bytes"]) == files[uri]

    for at in range(0, len(files), EACH):
        assert ann.api("pay-texts", 90, wait_ms=60_000)["owed"] == 0, "set-up: the host has confirmed every file"
        time.sleep(3)
        head, posts = bob.read(group)["seq"], list(files)[at:at + EACH]
        os.environ.get("CONTROL") or held.touch()
        revisions = [ann.write(group, "revise", post=uri, text="corrected") for uri in posts]
        until(lambda: bob.read(group)["seq"] >= head + EACH, 20, "the revisions have numbers")
        if os.environ.get("CONTROL"):
            assert all(ann.state(edit, 30)["status"] == "saved" for edit in revisions), "set-up: the revisions are saved"
        for proc in *rig.nodes, ann:
            proc.p.kill()
        for proc in *rig.nodes, ann:
            proc.kill()
        held.unlink(missing_ok=True), rig.boot()
        until(lambda: not bob.read(group)["stale"], 30, "Bob reads again")
        time.sleep(2)
        if not until(lambda: all(ThreadPoolExecutor(EACH).map(opens, posts)), 20):
            lost = [uri for uri, ok in zip(posts, ThreadPoolExecutor(EACH).map(opens, posts)) if not ok]
            finding(False, f"after crash {at // EACH + 1}, {len(lost)} of {EACH} posts have lost their confirmed files; their texts are {set(bob.shown(group, uri)['text'] for uri in lost)}")
        ann.start()
    finding(True, f"every file outlasted {TRIES} crashes")
