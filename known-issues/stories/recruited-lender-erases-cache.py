"""A one-node host moves to a new machine: join, then `drain 1`. While the texts are being copied the old machine goes down, and writes go on, past `lagging_log_mib`.
The operator now wants three replicas, so adds a third node and undrains the first, which returns. docs/cluster.md: a replica with the only cache "stays until it has been copied",
and if it would need a snapshot, "it stays behind and only lends its bodies". So all texts must be served in the end. CONTROL=1 undrains it only once the drain has ended."""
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
TOTAL = 8000
with Rig(nodes=1, shards=1, flags=["--log-mib=1", "--lagging-log-mib=1"]) as rig:
    (one,) = rig.init().nodes
    client, me = Client(one.address), someone()
    (group, (channel,)), (busy, (chat,)) = client.found(me, "kiln"), client.found(me, "busy")
    for _ in range(TOTAL // 200):
        client.post(me, group, channel, ["x" * 50_000] * 200), time.sleep(0.4)
    time.sleep(3)
    had, two = served(one, group, TOTAL), add_node(rig, one)
    two.start(), rig.ready()
    rig.op("drain", 1, "--no-wait")
    def has_moved():
        with contextlib.suppress(Down, Refused, KeyError, TypeError):
            return all(s["replica"]["voters"] == [2] and s["replica"]["settled"] and s["leader"] == 2 for s in request(two.admin, "GET", "/status")["shards"])
    end = now() + 60
    while not has_moved():
        assert now() < end, "set-up: the copying begins"
        time.sleep(0.005)
    one.kill()
    print("copied so far:", cached_kib(two), "of", cached_kib(one), "KiB")
    client = Client(two.address)
    for _ in range(200):
        client.saved(me, busy, [{"post": {"channel": chat, "content": content(os.urandom(9))}} for _ in range(250)])
    time.sleep(12), add_node(rig, two).start(), time.sleep(3)
    if CONTROL:
        one.start(), rig.op("drain", 1, node=two), rig.op("undrain", 1, node=two)
    else:
        rig.op("undrain", 1, node=two), one.start()
    rig.ready(), at_rest(two, 120), time.sleep(10)
    has = served(two, group, TOTAL)
    finding(has == had, f"{had} texts were served before, and {has} once all nodes are back and at rest; cached KiB: {[cached_kib(n) for n in rig.nodes]}")
