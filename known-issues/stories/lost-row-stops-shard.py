"""The first block of each of a shard's layers goes bad on all three nodes. It holds rows of one group's authors, and one of them posts.
Another group of the shard must still save edits. CONTROL=1: only one node's layers go bad."""
from rig import *
from wire import Client, content, edit, someone
with Rig(shards=1) as rig:
    rig.init()
    me = someone()
    group, (channel,) = Client(rig.servers()[0]).found(me, "damaged")
    rig.backup()
    flushed = lambda: {request(n.admin, "GET", "/status")["shards"][0]["replica"]["flushedIndex"] for n in rig.nodes}
    until(lambda: len(flushed()) == 1, 90, "the checkpoint")
    victims = rig.nodes[:1] if os.environ.get("CONTROL") else rig.nodes
    layers = [layer for node in victims for layer in (node.dir / "data/state").glob("*.layer")]
    other, (chat,) = Client(rig.servers()[0]).found(me, "sound")
    rig.backup()
    until(lambda: len(flushed()) == 1, 90, "the checkpoint")
    [node.kill() for node in rig.nodes]
    rig.boot()
    def saves(group: bytes, channel: bytes) -> bool:
        """Sends a post once."""
        with contextlib.suppress(OSError):
            link, post = Client(rig.servers()[0]), edit({"post": {"channel": channel, "content": content(os.urandom(9))}})
            link.send("submit", {"runs": [{"token": 1, "run": me.seal(group, [post]), "bodies": []}]})
            return "saved" in link.wait("answers")["runs"][0]["outcome"].get("answers", [{}])[0]
        return False
    until(lambda: saves(other, chat), 90, "the sound group goes on")
    for layer in layers:
        with open(layer, "r+b") as file:
            file.seek(20), file.write(b"\xff" * 16)
    until(lambda: saves(group, channel), 3)
    goes_on = until(lambda: saves(other, chat), 20)
    finding(bool(goes_on), f"the sound group {'saves' if goes_on else 'saves nothing'}")
