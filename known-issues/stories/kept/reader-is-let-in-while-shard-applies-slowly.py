"""A node applies so slowly that every edit is saved about nine seconds after its commit.
A member who begins to follow a private group through a relay meanwhile is let in, and so gets its retractions. It needs a C compiler.

Promise: guarantees.md 4 (a retraction reaches connected readers).
"""
from core_rig import *
from wire import *

SLOW_APPLYING = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
/* An apply thread looks at the clock for each task. That takes a while if the file $SLOW exists. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    char name[16];
    prctl(PR_GET_NAME, name);
    if (!strncmp(name, "apply", 5) && !access(getenv("SLOW"), F_OK)) usleep(30000);
    return syscall(SYS_clock_gettime, clock, time);
}
"""
QUEUED = 24
sent: dict[int, float] = {}
took: list[float] = []


def keep_the_shard_behind() -> None:
    """Keeps QUEUED edits waiting, each in a command of its own."""
    for token in itertools.count(1000):
        if len(sent) < QUEUED:
            sent[token] = now()
            writer.send("submit", {"runs": [{"token": token, "run": ann.seal(group, [edit({"post": {"channel": channel, "content": content(mark().encode())}})])}]})
        with contextlib.suppress(TimeoutError):
            while True:
                name, payload = writer.next(0.1)
                took.extend(now() - sent.pop(run["token"]) for run in payload.get("runs", ()) if name == "answers")


def is_let_in() -> bool:
    with (reader := Client(relay.address)).s:
        reader.send("follow", {"group": group, "after": writer.seq, "bodies": False, "pass": reader.pass_of(ann)})
        while (name := reader.next(90)[0]) not in ("frame", "ended", "error"):
            pass
        return name == "frame"


with Rig(1, shards=1) as rig:
    shim, slow = rig.dir / "slow.so", rig.dir / "slow"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SLOW_APPLYING, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(shim), SLOW=str(slow))
    rig.init()
    del os.environ["LD_PRELOAD"]
    relay, writer, ann = rig.relay(), Client(rig.nodes[0].address), someone()
    group, [channel] = writer.found(ann, "g", public=False)
    until(lambda: request(relay.address, "GET", "/ready"), 60, "the relay is ready")
    slow.touch()
    threading.excepthook = lambda _: None  # Its connection ends with the rig.
    threading.Thread(target=keep_the_shard_behind, daemon=True).start()
    until(lambda: took and took[-1] > 5, 120, "edits are late")
    # A busy machine can make one wait longer than any check lasts.
    let_in = any(is_let_in() for _ in range(3))
    finding(let_in, f"with edits saved after {took[-1]:.0f} s, the reader was {'let in' if let_in else 'refused three times'}")
