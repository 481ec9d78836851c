"""Node 3 is cut off while the operator purges a post, and the command succeeds. A stranger who reaches only node 3 then reads the group for the first time.
The text must not be given. CONTROL=1 leaves node 3 linked."""
from net import *
with Rig(shards=1) as rig:
    net = Net(rig)
    a, b, c = rig.nodes
    ann, stranger, text = rig.home("ann", a.address, b.address), rig.home("stranger", c.address), mark()
    group = ann.found()
    post = ann.post(group, text)
    assert until(lambda: [it["text"] for it in rig.home("reader", c.address).cli("read", group)["posts"]] == [text], 1)
    os.environ.get("CONTROL") or net.between([1, 2], [3], None)
    rig.op("purge", group, post["uri"], node=a)
    view = stranger.cli("read", group)
    is_given = text in [it["text"] for it in view.get("posts", [])]
    finding(not is_given, f"after the purge, a new reader is given the text: {is_given} (stale: {view.get('stale')})")
