"""An uncached text leaves the nodes' memory while a read waits for the frozen owner of another. That read must not be fresh and lack the text, whose owner is connected.

Promise: on a miss a server asks the owner.
CONTROL=1 has the other post cached, so that no read waits.
"""
from relay_readers import *

with Rig() as rig:
    rig.init()
    ann, bob = rig.home("ann"), rig.home("bob")
    group = ann.found()
    bob.join(group), bob.post(group, "bob's", uncached=not os.environ.get("CONTROL")), time.sleep(9)
    bob.pause()
    wrong, reads = [], []
    def read(node: Proc, uri: str, began: float) -> None:
        asked, page = now() - began, ask(node.address, "getPosts", group=unbase32(group), channel=0, limit=10)
        post = next(p for p in page["posts"] if p["uri"] == uri)
        reads.append(asked)
        if not page["stale"] and not post.get("body"):
            wrong.append(f"{node.name}, asked {asked:.1f} s after the post: {post['status']}")
    uri, began, readers = ann.post(group, "ann's", uncached=True)["uri"], now(), []
    time.sleep(3)
    while now() - began < 9:
        readers.append(threading.Thread(target=read, args=(rig.nodes[len(readers) % 3], uri, began)))
        readers[-1].start(), time.sleep(0.2)
    [it.join() for it in readers], bob.resume()
    finding(not wrong, f"{len(wrong)} of {len(reads)} fresh reads lack the text of an owner who is connected: {wrong[:3]}")
