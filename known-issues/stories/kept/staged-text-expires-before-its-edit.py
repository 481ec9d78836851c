"""Three nodes. Ann has a saved post, sends a revision, and goes offline. The nodes' network fails just after that is proposed. 25 s later the operator restarts
the nodes (SIGTERM; CASE=kill is a power cut), and the network is back. The revision commits and erases the saved text, but its own is gone: the post is blank until Ann is back.

Promise: guarantees.md 1 (only a withdrawal, a full cache or a disaster takes a saved text from the host).
CONTROL=1 restarts after 10 s.
"""
from core_rig import *
from wire import *
from net import Net
with Rig(3, shards=1) as rig:
    net = Net(rig)
    until(lambda: overview(rig.nodes[0])["atRest"], 30, "rest")
    leader = rig.nodes[next(s["leader"] for s in shards(rig.nodes[0]) if s["shard"] == "0") - 1]
    link, ann, old, new = Client(leader.address), someone(), mark(), mark()
    group, [channel] = link.found(ann, "g")
    [post], body = link.post(ann, group, channel, [old]), text_body(new)
    net.between([1, 2, 3], [1, 2, 3], 0.08), time.sleep(3)
    revision = edit({"revise": {"post": post, "replaces": post, "content": content(body)}})
    link.send("submit", {"runs": [{"token": 99, "run": ann.seal(group, [revision]), "bodies": [{"edit": 0, "bytes": body}]}]})
    time.sleep(0.26)  # The text is staged, and the edit proposed. On a busy machine the cut can miss that moment.
    net.between([1, 2, 3], [1, 2, 3], None)
    link.s.close()
    time.sleep(10 if os.environ.get("CONTROL") else 25)
    for node in rig.nodes:
        node.kill(signal.SIGKILL if os.environ.get("CASE") == "kill" else signal.SIGTERM)
    net.delay.clear()
    rig.boot(), time.sleep(8)
    reader = rig.home("reader")
    [shown] = until(lambda: not (it := reader.read(base32(group)))["stale"] and it, 60, "a fresh view")["posts"]
    finding(shown["text"] in (old, new), f"the saved post is {shown['status']}; its first text is in {len(rig.on_disk(old, rig.base))} of the nodes' files, and its revision's in {len(rig.on_disk(new, rig.base))}")
