"""Ann posts, and goes offline. One node of three loses power, and with it the unsynced end of its cache's file, which the story cuts off by hand.
The node must copy the text from the other two, or their loss would cost it. CONTROL=1: the file stays whole."""
from rig import *
with Rig(shards=1) as rig:
    rig.init()
    ann, node = rig.home("ann"), rig.nodes[0]
    group, cache = ann.found(), node.dir / "data/bodies"
    until(lambda: request(node.admin, "GET", "/cluster")["atRest"], 60, "rest")
    assert ann.post(group, text := mark())["status"] == "saved"
    file, = until(lambda: rig.on_disk(text, cache), 20, "the node has the text")
    ann.kill(), node.kill()
    os.environ.get("CONTROL") or os.truncate(rig.dir / file, 0)
    node.start(), rig.ready()
    has = until(lambda: rig.on_disk(text, cache), 20)
    finding(has, f"20 s after its start, the node {'has' if has else 'lacks'} the text")
