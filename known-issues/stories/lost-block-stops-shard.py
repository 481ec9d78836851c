"""The same block of a shard's log goes bad on all three nodes. It holds one group's newest posts. docs/storage.md says that reads which need it fail, and that the rest of the shard goes on.
A member posts to that group before any node has noticed. Another group of the shard must still save edits. CONTROL=1: the post comes once the nodes have noticed."""
from rig import *
from wire import Client, content, edit, someone
with Rig(shards=1) as rig:
    rig.init()
    client, me = Client(rig.servers()[0]), someone()
    (group, (channel,)), (other, (chat,)) = client.found(me, "damaged"), client.found(me, "sound")
    def store():
        """Waits until every node has the same checkpoint of all that is saved, and gives the length of the log."""
        rig.backup()
        sizes = lambda: {f.stat().st_size for n in rig.nodes for f in (n.dir / "data/state").glob("*.blocks")}
        flushed = lambda: {request(n.admin, "GET", "/status")["shards"][0]["replica"]["flushedIndex"] for n in rig.nodes}
        until(lambda: len(flushed()) == len(sizes()) == 1, 90, "the checkpoint")
        return sizes().pop()
    start = store()
    client.post(me, group, channel, [mark() for _ in range(5)]), store()
    [node.kill() for node in rig.nodes]
    rig.boot()
    def saves(group, channel):
        """Sends a post once."""
        with contextlib.suppress(OSError):
            link, post = Client(rig.servers()[0]), edit({"post": {"channel": channel, "content": content(os.urandom(9))}})
            link.send("submit", {"runs": [{"token": 1, "run": me.seal(group, [post]), "bodies": []}]})
            return "saved" in link.wait("answers")["runs"][0]["outcome"].get("answers", [{}])[0]
    until(lambda: saves(other, chat), 90, "the sound group goes on")
    for log in rig.base.glob("node-*/data/state/*.blocks"):
        with open(log, "r+b") as file:
            file.seek(start + 20), file.write(bytes(16))
    if os.environ.get("CONTROL"):
        until(lambda: all("no node has these blocks" in (rig.dir / f"{n.name}.log").read_text() for n in rig.nodes), 90, "the block is given up")
    until(lambda: saves(group, channel), 5)
    goes_on = until(lambda: saves(other, chat), 20)
    stopped = sum("a shard is damaged" in (rig.dir / f"{n.name}.log").read_text() for n in rig.nodes)
    finding(bool(goes_on), f"the sound group {'saves' if goes_on else 'saves nothing'}, and {stopped} of 3 replicas have stopped the shard")
