"""Whether a node that was away for a minute, or emptied, is ready within 90 s at 30 posts a second.

    slow-disk-matrix.py away|emptied SYNC_MS one|all SHARDS

It needs the rig of the stories about slow disks. The short log makes an emptied node fetch snapshots.
"""
import sys
from slow_disks import *

how, sync_ms, where, count = sys.argv[1], float(sys.argv[2]), sys.argv[3], int(sys.argv[4])
with Rig(shards=count, flags=["--log-mib=1", "--lagging-log-mib=1"] if how == "emptied" else []) as rig:
    boot(rig)
    first, _, third = rig.nodes
    groups, link = found_groups(first, max(128, count)), Client(first.address)
    if how == "emptied":
        for owner, group, channel in groups:
            link.saved(owner, group, [{"post": {"channel": channel, "content": content(os.urandom(20))}} for _ in range(200)])
        until(lambda: all(it["replica"]["firstIndex"] > 5 for it in shards(first)), 30, "the log is cut down")
    for node in rig.nodes if where == "all" else [third]:
        set_sync_ms(node, sync_ms)
    chatter = Chatter(first, groups, 30)
    time.sleep(20)
    if how == "emptied":
        third.kill()
        shutil.rmtree(third.dir / "data")
    else:
        third.kill(signal.SIGTERM)
        time.sleep(60)
    start(third)
    began = now()
    copied = lambda: len({it.name.split("-")[0] for it in (third.dir / "data/state").glob("*") if it.suffix != ".part"})
    ready = until(lambda: is_ready(third) and (how == "away" or copied() >= count), 150)
    finding(ready and now() - began < 90, f"{' '.join(sys.argv[1:])}: {'ready after' if ready else 'not ready within'} {now() - began:.0f} s; {len(chatter.took)} posts were saved")
