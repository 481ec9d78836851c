"""A bit that flips in one replica's newest frames after a power cut costs no saved post its number.

One follower is down. The other two nodes save a post, and are killed as it is acknowledged. The follower's `wal/synced`, which is never synced, is put
back as it was. One bit then flips in the post's frame or, in a second cluster, in the last frame, which has the vote on its result. All three nodes start
again, the old leader two seconds after the others. The post must keep its number. Waiting will do.

Promise: README.md, "Saved means numbered".

CONTROL=1 flips no bit.
"""
from rig import *
from wire import Client, someone


def frame_ends(data, at):
    while at < len(data):
        at += 20 + int.from_bytes(data[at + 8:at + 12], "little")
        yield at


def keeps_its_number(rig, frame):
    rig.init()
    ann, bob, client = someone(), someone(), Client(rig.nodes[0].address)
    group, (channel,) = client.found(ann, "Saltmarsh")
    client.saved(bob, group, [{"join": {}}])
    assert until(lambda: all(request(node.admin, "GET", "/ready") for node in rig.nodes), 60), "set-up: all three nodes vote"
    number = until(lambda: next(it["leader"] for it in request(rig.nodes[0].admin, "GET", "/status")["shards"] if it["shard"] == "0"), 60)
    leader = rig.nodes[number - 1]
    follower, absent = [node for node in rig.nodes if node is not leader]
    client, wal = Client(leader.address), follower.dir / "data/wal"
    absent.kill()
    client.post(ann, group, channel, ["the two go on"])
    old_mark, segment = (wal / "synced").read_bytes(), max(wal.glob("*.wal"))
    size = segment.stat().st_size
    [post] = client.post(ann, group, channel, ["saved"])
    follower.p.kill(), leader.p.kill()
    follower.kill(), leader.kill()
    (wal / "synced").write_bytes(old_mark)
    data = bytearray(segment.read_bytes())
    ends = list(frame_ends(data, size))
    assert ends and ends[-1] == len(data), "set-up: the follower has logged whole frames"
    longest = max(zip([size, *ends], ends, strict=False), key=lambda it: it[1] - it[0])[1]
    data[{"post": longest, "last": ends[-1]}[frame] - 5] ^= not os.environ.get("CONTROL")
    segment.write_bytes(data)
    follower.start(), absent.start(), time.sleep(2), leader.start()
    if not until(lambda: all(request(node.admin, "GET", "/ready") for node in rig.nodes), 30):
        return True, "the cluster waits"
    later = Client(absent.address)
    later.saved(bob, group, [{"setName": {"name": "Bob"}}])
    verdicts = later.call("getVerdicts", group=group, ids=[post])[1]["verdicts"]
    return bool(verdicts) and later.seq > client.seq, f"the post was number {client.seq} and has {len(verdicts)} verdict, and the next edit is number {later.seq}"


results = {}
for frame in "post", "last":
    with Rig(shards=1) as rig:
        results[frame] = keeps_its_number(rig, frame)
finding(all(is_right for is_right, _ in results.values()), "; ".join(f"with a flip in the {frame} frame, {said}" for frame, (_, said) in results.items()))
