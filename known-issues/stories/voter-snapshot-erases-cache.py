"""A one-node host grows to three nodes. While the new replicas are copying the cached texts, the first machine is down for under a minute, and writes go on, past `lagging_log_mib`.
docs/cluster.md: "Its bodies are copied when it is back." So all texts must be served in the end. CONTROL=1: it is down as long, with no writes."""
from rig import *
from wire import Client, content, someone
CONTROL = os.environ.get("CONTROL")
def served(node, group, total):
    link = Client(node.address)
    pages = (link.call("getPosts", group=group, channel=0, before=before, limit=20)[1] for before in range(20, total + 1, 20))
    return sum(post["status"] == "available" for page in pages for post in page.get("posts", []))
def cached_kib(node):
    with contextlib.suppress(OSError):
        return sum(f.stat().st_size for f in (node.dir / "data/bodies").rglob("*") if f.is_file()) >> 10
    return 0
def at_rest(node, seconds=60):
    time.sleep(2)
    return until(lambda: request(node.admin, "GET", "/cluster")["atRest"], seconds)
def add_node(rig, via):
    token, new = rig.op("token", f"--authority={rig.base}/authority", node=via).split()[-1], rig.node(len(rig.nodes) + 1)
    rig.run("cluster", "join", f"--token={token}", f"--dir={new.dir}", new.spec)
    rig.nodes.append(new)
    return new
TOTAL = 2000
with Rig(nodes=1, shards=1, flags=["--log-mib=1", "--lagging-log-mib=1"]) as rig:
    (one,) = rig.init().nodes
    client, me = Client(one.address), someone()
    (group, (channel,)), (busy, (chat,)) = client.found(me, "kiln"), client.found(me, "busy")
    for _ in range(TOTAL // 200):
        client.post(me, group, channel, ["x" * 50_000] * 200), time.sleep(0.4)
    time.sleep(3)
    had = served(one, group, TOTAL)
    two, three = (add_node(rig, one) for _ in range(2))
    two.start(), three.start()
    def has_three_voters():
        with contextlib.suppress(Down, Refused, KeyError, TypeError):
            shards = request(two.admin, "GET", "/status")["shards"]
            return shards and all(len(s["replica"]["voters"]) == 3 and s["replica"]["settled"] for s in shards)
    end = now() + 60
    while not has_three_voters():
        assert now() < end, "set-up: three replicas"
        time.sleep(0.005)
    one.kill(), time.sleep(5)
    print("cached KiB:", [cached_kib(n) for n in rig.nodes], flush=True)
    assert max(cached_kib(two), cached_kib(three)) < cached_kib(one) * .9, "set-up: the copying had not ended"
    client = Client(two.address)
    for _ in range(0 if CONTROL else 200):
        client.saved(me, busy, [{"post": {"channel": chat, "content": content(os.urandom(9))}} for _ in range(250)])
    time.sleep(12), one.start(), rig.ready(), at_rest(two), time.sleep(10)
    has = served(two, group, TOTAL)
    finding(has == had, f"{had} texts were served before, and {has} once all nodes are back and at rest; cached KiB: {[cached_kib(n) for n in rig.nodes]}")
