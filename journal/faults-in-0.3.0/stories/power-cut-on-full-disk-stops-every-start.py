"""Something else on a node's disk grows until the disk is full, and the power fails. The other program comes up first and takes the last room again. The node then exits at every start with
"cannot recover .../data: the storage of state failed: No space left on device". So it is down until someone frees room and starts it, and can erase no retracted text. 0.3.0 stays up, and resumes by itself.

Promise: C22 (after a power cut its usual command starts it again), C26 (with a full disk it keeps running, still erases, and resumes by itself), C23.
Cause: 2df5f792, crates/hearth-store/src/state/redo.rs, `rewrite`. Layers and blocks that were only in a redo file have no room on the disk after a power cut (ext4 and XFS allot it late), and a start
must write them before it opens anything. `is_full` is forgiven only if the bytes are there already. No room is kept back for that.

CONTROL=1 kills the process and leaves the power on. The disk is as full.
"""
import own_disk  # for a mount namespace
from slow_disks import *
from disks import Disk

with Rig(nodes=1, shards=16) as rig, Disk(rig, "disk", 600) as disk:
    [node] = rig.init(start=False).nodes
    shutil.move(node.dir, disk.dir / "node"), node.dir.symlink_to(disk.dir / "node"), subprocess.run(["sync", "-f", disk.dir], check=True)
    start(node), rig.ready()
    groups = found_groups(node, 40)
    set_sync_ms(node, 60)
    chatter = Chatter(node, groups, 30)
    time.sleep(14)
    chatter.stop(), set_sync_ms(node, 0)
    assert chatter.took, "set-up: posts are saved"
    disk.fill()
    node.kill() if CONTROL else (node.pause(), disk.cut_power(node))
    disk.fill()
    ends = []
    for _ in range(3):
        node.start()
        until(lambda: node.p.poll() is not None, 15)
        if node.p.poll() is None:
            break
        ends.append(log_of(node).splitlines()[-1].split("/data: ")[-1])
    disk.free()
    ends and node.start()
    saved = save_post([node], groups[0], "with room again", 60)[1]
    node.kill()
    finding(not ends and saved, f"{len(ends)} starts on the full disk ended {set(ends) or ''}; with room again a post was saved as {saved}")
