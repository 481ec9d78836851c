"""A one-node host moves to a new machine over a 10 Mbit/s network: join, then `drain 1`. Nothing fails. Members post through the new node while the shard
is being copied, and go offline. Their texts must be served after the move. CONTROL=1 posts through the old node. Needs root and `tc`, in a network namespace of its own."""
import os, sys
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
from rig import *
from wire import Client, content, someone
subprocess.run("ip link set lo mtu 1500 up".split(), check=True)

def served(node):
    posts = Client(node.address).call("getPosts", group=group, channel=0, before=len(texts), limit=len(texts))[1]["posts"]
    return sum(post["status"] == "available" for post in posts)

with Rig(nodes=1, shards=1) as rig:
    (one,) = rig.init().nodes
    client, me = Client(one.address), someone()
    busy, (there,) = client.found(me, "busy")
    for _ in range(600):
        client.saved(me, busy, [{"post": {"channel": there, "content": content(os.urandom(9))}} for _ in range(250)])
    group, (channel,) = client.found(me, "kiln")
    client.post(me, busy, there, ["before"])
    token, two = rig.op("token", f"--authority={rig.base}/authority").split()[-1], rig.node(2)
    rig.run("cluster", "join", f"--token={token}", f"--dir={two.dir}", two.spec)
    rig.nodes.append(two), two.start(), rig.ready()
    subprocess.run("tc qdisc add dev lo root tbf rate 10mbit burst 32k latency 50ms".split(), check=True)
    rig.op("drain", 1, "--no-wait"), time.sleep(2)
    began, texts = now(), []
    waits, threads = [], []
    def post(text):
        with (link := Client((one if os.environ.get("CONTROL") else two).address)).s:
            sent = now()
            link.post(me, group, channel, [text]), texts.append(text), waits.append(round(now() - sent, 1))
    while now() - began < 12 and not request(two.admin, "GET", "/status")["shards"][0]["answers"]:
        threads.append(threading.Thread(target=post, args=(mark(),), daemon=True)), threads[-1].start(), time.sleep(0.5)
    took = now() - began
    time.sleep(7)
    subprocess.run("tc qdisc del dev lo root".split(), check=True)
    [t.join(20) for t in threads], print("seconds until saved:", waits)
    rig.op("drain", 1, node=two), time.sleep(3)
    assert texts, "set-up: the move takes a while"
    has = served(two)
    finding(has == len(texts), f"{len(texts)} posts were saved in {took:.0f} s of the move; after it {has} have their texts, and {sum(bool(rig.on_disk(t)) for t in texts)} are on any disk")
