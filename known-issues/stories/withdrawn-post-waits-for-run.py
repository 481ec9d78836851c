"""The block with a channel's newest posts is bad on the only node, so a run of two posts to that channel waits. The first is retracted.
It needs no page any more, and should get its verdict. CONTROL=1: both are retracted."""
from rig import *
from wire import Client, content, edit, edit_id, someone
with Rig(nodes=1, shards=1) as rig:
    rig.init()
    (node,), me = rig.nodes, someone()
    group, (channel,) = Client(node.address).found(me, "damaged")
    rig.backup()
    (log,) = (node.dir / "data/state").glob("0*.blocks")
    start = log.stat().st_size
    Client(node.address).post(me, group, channel, ["in the block"])
    rig.backup()
    node.kill()
    with open(log, "r+b") as file:
        file.seek(start + 20), file.write(bytes(16))
    rig.boot()
    until((node.dir / "data/state/0.holes").exists, 60, "the node notices")
    link, posts = Client(node.address), [edit({"post": {"channel": channel, "content": content(text)}}) for text in (b"one", b"two")]
    for post in posts[:2 if os.environ.get("CONTROL") else 1]:
        link.submit(me, group, [{"retract": {"post": edit_id(group, me.key, me.author, post)}}])
    def is_rejected() -> bool:
        link.send("submit", {"runs": [{"token": 1, "run": me.seal(group, posts), "bodies": []}]})
        return "rejected" in link.wait("answers")["runs"][0]["outcome"].get("answers", [{}])[0]
    decided = until(is_rejected, 5)
    finding(bool(decided), f"the retracted post {'is rejected' if decided else 'has no verdict'}")
