import slow_disks
slow_disks.SLOW_SHIM = slow_disks.SLOW_SHIM.replace("static int slowly", "#include <pthread.h>\nstatic unsigned long next, serving;\nstatic int slowly").replace("    while (*dial", "    unsigned long mine = __atomic_fetch_add(&next, 1, 5); while (__atomic_load_n(&serving, 5) != mine) usleep(200);\n    while (*dial").replace("    return syscall(call", "    __atomic_fetch_add(&serving, 1, 5);\n    return syscall(call")
"""Three nodes with the default 64 shards take 30 posts a second. One node's syncs take 50 ms, as on a spinning disk, and the others' are quick. Nobody notices for two minutes.
Then one of the quick nodes dies. Nothing is saved any more, not even a retraction, for half as long again as the slow disk has been in use, and that has no bound.
With syncs of 20 ms (SYNC_MS=20) the slow node still loses ground without end, at about six seconds a minute.

Promise: writes go on with any one node down (C19); slowing and killing nodes may cost time, but every edit is answered within 90 s of a fault (C18, C23, C62).
Cause: crates/hearth-replica/src/consensus/replica/proposals.rs, `append_proposals`, logs a checkpoint for each busy shard every 4 s, paced only by the leader's own disk.
replica/feed.rs, `feed_machine`, has every replica store every one of them, and apply nothing past a checkpoint until the one before is stored. One thread stores them in turn
(machine/work.rs), with three syncs each (hearth-store, state/flush.rs). So a node needs 48 syncs a second in a row, whatever the load, and one that cannot make them falls
behind for ever. Its log is level, so no snapshot is sent. Once a majority needs its results (replica/agreement.rs), each shard waits for the whole backlog.

CONTROL=1 leaves the disk quick. It also passes on the slow disk with 8 shards.
"""
import pathlib, sys
from slow_disks import *

with Rig(shards=64) as rig:
    boot(rig)
    dying, quick, slow = rig.nodes
    groups = found_groups(quick, 128)
    owner, group, _ = groups[0]
    post = save_post([quick], groups[0], "to be retracted")[0]
    set_sync_ms(slow, 0 if CONTROL else float(os.environ.get("SYNC_MS", 50)))
    chatter = Chatter(quick, groups, 30)
    time.sleep(120)
    assert len(chatter.took) > 3000, "set-up: posts are saved while all nodes run"
    dying.kill()
    time.sleep(3)
    before = len(chatter.took)
    _, number, took = save([quick, slow], owner, group, {"retract": {"post": post}}, seconds=35)
    finding(number and took < 30, f"with two of three nodes up, a retraction was {'saved in' if number else 'not saved within'} {took:.0f} s, and {len(chatter.took) - before} posts were saved meanwhile")
