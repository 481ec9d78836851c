"""Four nodes, three replicas. A member's long text (20 KB) goes by the one node that does not hold the group, and reaches the replicas 0.2 s behind its entry.
At once after "saved", while the text is still on its way, the operator stops every node with SIGTERM, as for an upgrade, and starts them again.

A clean stop should keep the text. CONTROL=1 waits 3 s before the stop.
"""
from rig import *
from wire import *
from net import *

class LongTextsLag(Net):
    async def pipe(self, way, source, sink):
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 20):
                if len(data) > 15_000:  # Only a long text makes so long a read.
                    await asyncio.sleep(0.2)
                sink.write(data)
        sink.close()

with Rig(4, 6) as rig:
    LongTextsLag(rig)
    until(lambda: request(rig.nodes[0].admin, "GET", "/cluster")["atRest"], 60, "rest")
    ann = someone()
    group, (channel,) = Client(rig.nodes[0].address).found(ann, "g")
    time.sleep(3)
    replicas = request(rig.nodes[0].admin, "GET", "/groups/" + base32(group))["replicas"]
    text = mark()
    Client(next(n for n in rig.nodes if n.number not in replicas).address).post(ann, group, channel, [text + "x" * 20_000])
    time.sleep(3 if os.environ.get("CONTROL") else 0)
    for node in rig.nodes:
        node.p.send_signal(signal.SIGTERM)
    assert [node.p.wait() for node in rig.nodes] == [0] * 4
    rig.boot(), time.sleep(3)
    (post,) = Client(rig.nodes[0].address).call("getPosts", group=group, channel=0)[1]["posts"]
    finding(post["status"] == "available", f"the saved post is {post['status']}, and its text is in {len(rig.on_disk(text))} files")
