"""A one-node host moves to a new machine: join, then `drain 1`. While the cached texts are being copied, the old machine reboots, which takes 15 s.
docs/cluster.md: "Its bodies are copied when it is back." So all texts must be served in the end. CONTROL=1 has no fault.
FAULT=disk has another program fill the new node's disk for 15 s instead ("Copying pauses"), which needs root, for a tmpfs in a namespace of its own."""
import os, sys
DISK = os.environ.get("FAULT") == "disk"
if DISK and not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
from rig import *
from wire import Client, someone
TOTAL = 2000

def served(node):
    link = Client(node.address)
    pages = (link.call("getPosts", group=group, channel=0, before=before, limit=20)[1] for before in range(20, TOTAL + 1, 20))
    return sum(post["status"] == "available" for page in pages for post in page["posts"])

def cached_mib(node):
    with contextlib.suppress(OSError):
        return sum(f.stat().st_size for f in (node.dir / "data/bodies").rglob("*") if f.is_file()) >> 20
    return 0

with Rig(nodes=1, shards=1) as rig:
    (one,) = rig.init().nodes
    client, me = Client(one.address), someone()
    group, (channel,) = client.found(me, "kiln")
    for _ in range(TOTAL // 200):
        client.post(me, group, channel, ["x" * 50_000] * 200), time.sleep(0.4)
    time.sleep(3)
    had = served(one)
    token, two = rig.op("token", f"--authority={rig.base}/authority").split()[-1], rig.node(2)
    rig.run("cluster", "join", f"--token={token}", f"--dir={two.dir}", two.spec)
    mount = lambda *words: subprocess.run(["mount", *words, two.dir / "data"], check=True)
    if DISK:
        (two.dir / "data").mkdir(exist_ok=True), mount("-t", "tmpfs", "-o", "mode=700,size=2g", "none")
    try:
        rig.nodes.append(two), two.start(), rig.ready()
        rig.op("drain", 1, "--no-wait")
        end = now() + 60
        while cached_mib(two) < 2:
            assert now() < end, "set-up: the copying begins"
            time.sleep(0.005)
        if os.environ.get("CONTROL"):
            pass
        elif DISK:
            mount("-o", "remount,size=300m"), time.sleep(15), mount("-o", "remount,size=2g")
        else:
            one.kill(), time.sleep(15), one.start()
        said = rig.op("drain", 1, node=two).splitlines()[-1]
        time.sleep(15)
        has = served(two)
        finding(has == had, f"{said!r}; {had} texts were served before the move, and {has} after it; node 1 has {cached_mib(one)} MiB of bodies, and node 2 {cached_mib(two)}")
    finally:
        two.kill(), DISK and subprocess.run(["umount", "-l", two.dir / "data"])
