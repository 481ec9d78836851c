"""Node 3 of five loses its log and state, but not `bodies/` (which may be on another disk, C29). It is away for longer than --replace-after, and comes back as an empty node.
It is up and serving, so within 30 s of a retraction, made after that, the text must be in none of its files (R10). CONTROL=1: it is away as long, and loses nothing."""
from rig import *
from wire import Client, someone
with Rig(nodes=5, shards=8) as rig:
    one, _, three, *_ = rig.init().nodes
    client, me, posts = Client(one.address), someone(), []
    for n in range(16):
        group, (channel,) = client.found(me, f"group {n}")
        text = mark()
        posts.append((group, client.post(me, group, channel, [text])[0], text))
    time.sleep(6), rig.op("policy", "--replace-after", "10s"), three.kill()
    until(lambda: request(one.admin, "GET", "/cluster")["nodes"][2]["shards"] == 0, 60, "node 3 is replaced"), time.sleep(3)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(three.dir / "data/wal"), shutil.rmtree(three.dir / "data/state")
    three.start(), rig.ready(), time.sleep(3)
    until(lambda: request(one.admin, "GET", "/cluster")["atRest"], 45)
    client = Client(one.address)
    for group, post, _ in posts:
        client.saved(me, group, [{"retract": {"post": post}}])
    left = lambda: [f for *_, text in posts for f in rig.on_disk(text)]
    until(lambda: not left(), 35)
    print(rig.op("status"))
    finding(not left(), f"35 s after their retractions, {len(left())} of 16 texts are still in {sorted(set(left()))}")
