"""The same block is bad on nodes 1 and 2, which stop one group and go on with the other. The sound node 3 returns and prevails, but dies before they have its snapshot.
Now every group of the shard takes no edit until node 3 is back, though the same two nodes served them a moment ago.

C19; docs/storage.md, "Damage": "Other groups go on within seconds, also while a minority of the nodes is down". New in 96c77eb9.
Cause: `is_outvoted` (consensus/replica/tally.rs) has both give up their states at once on `prevails`. By reading, `is_void` then keeps them from agreeing again on their own files.
CONTROL=1 kills node 3 before it prevails."""
from core_rig import *


def attempt(node, group, actions):
    with contextlib.suppress(OSError), (link := Client(node.address)).s:
        link.send("submit", {"runs": [{"token": 1, "run": ann.seal(group, list(map(edit, actions)))}]})
        while link.next(2)[0] != "answers":
            pass


with Rig(shards=1) as rig:
    one, two, three = rig.init().nodes
    ann, client = someone(), Client(one.address)
    (kiln, (general,)), (loom, (other,)) = client.found(ann, "kiln"), client.found(ann, "loom")
    posts = client.post(ann, kiln, general, ["hello"] * 2000)
    time.sleep(6), three.kill(signal.SIGTERM)
    for _ in range(4):  # The other group is in use, so layers are merged.
        client.post(ann, loom, other, ["hello"] * 10_000), time.sleep(5.5)
    one.kill(), two.kill()
    for node in (one, two):
        layer = next((node.dir / "data/state").glob("0-*-0-*.layer"))
        data = bytearray(layer.read_bytes())
        data[12_500] ^= 4
        layer.write_bytes(data)
    one.start(), two.start()
    until(lambda: attempt(one, kiln, [{"retract": {"post": it}} for it in posts[:-100:10]]) or "a group needs rows" in log_of(one) + log_of(two), 25, "the group stops")
    until(lambda: saves(one, ann, loom, other), 20, "the other group goes on")
    three.start()
    if os.environ.get("CONTROL"):
        time.sleep(8)
    else:
        until(lambda: "differently from the majority" in log_of(one) + log_of(two), 80, "node 3 prevails")
    three.kill()
    goes_on = until(lambda: saves(one, ann, loom, other), 40)
    finding(bool(goes_on), f"with two nodes of three up, the sound group {'goes on' if goes_on else 'saved nothing in 40 s'}")
