"""A three-node cluster of 0.1.0 is upgraded, and node 3's machine does not come back. Nodes 1 and 2 have every cached text. Two nodes are added, and node 3 is replaced by itself.
`drain 1`, of a healthy node, must then end. CONTROL=1: node 3 dies a few seconds after the upgrade. OLD_HEARTH names the earlier release."""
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
import rig as lib
new, old = lib.HEARTH, released("c46a7bf")
def ends(*words):
    try: return rig.op(*words, timeout=45).splitlines()[-1]
    except subprocess.TimeoutExpired as late: print(late.stdout, late.stderr)
with Rig(shards=1) as rig:
    lib.HEARTH = old
    one, two, three = rig.init().nodes
    client, me = Client(one.address), someone()
    group, (channel,) = client.found(me, "kiln")
    client.post(me, group, channel, [mark() for _ in range(99)])
    client.saved(me, group, [{"post": {"channel": channel, "content": content(b"no node has this")}}])  # As with --no-cache.
    time.sleep(6)
    [n.kill(15) for n in rig.nodes]
    lib.HEARTH = new
    [n.start() for n in rig.nodes[:3 if CONTROL else 2]]
    [until(lambda: request(n.admin, "GET", "/ready"), 60, "the upgrade") for n in (one, two)]
    time.sleep(8), three.kill()
    rig.op("policy", "--replace-after", "15s")
    for _ in range(2): add_node(rig, one).start()
    time.sleep(25)
    said = ends("drain", 1)
    print(rig.op("status"))
    finding(bool(said), f"`drain 1` says {said!r}; cached KiB: {[cached_kib(n) for n in rig.nodes]}")
