"""Node 3 is down for a while, and comes back with 200 MiB free, because another program has filled its disk. It must still pass on its clients' reads and posts
for a group that it has always known, as it did before, and must go on by itself once there is room. CONTROL=1 leaves it room. Needs root, for a tmpfs in a namespace of its own."""
import os, sys
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
from rig import *
from wire import Client, content, edit, someone

def view(node):
    with contextlib.suppress(OSError):
        kind, reply = Client(node.address).call("getPosts", group=group, channel=0, before=5, limit=5)
        return "ok" if kind == "getPosts" else f"{kind} {reply}"
    return "no answer"

def write(node):
    with contextlib.suppress(OSError), (link := Client(node.address)).s:
        link.send("submit", {"runs": [{"token": 1, "run": me.seal(group, [edit({"post": {"channel": channel, "content": content(b"x")}})])}]})
        return link.wait("answers")["runs"][0]["outcome"]

with Rig(shards=1, flags=["--log-mib=1", "--lagging-log-mib=1"]) as rig:
    one, two, three = rig.init(start=False).nodes
    (disk := rig.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "disk", disk], check=True)
    try:
        shutil.move(three.dir / "data", disk / "data"), (three.dir / "data").symlink_to(disk / "data")
        rig.boot()
        client, me = Client(one.address), someone()
        group, (channel,) = client.found(me, "kiln")
        client.post(me, group, channel, [mark() for _ in range(5)])
        group_text = base64.b32encode(group).decode().lower().rstrip("=")
        rig.op("suspend", base64.b32encode(client.found(me, "spam")[0]).decode().lower().rstrip("="))
        time.sleep(6)
        assert view(three) == "ok", "set-up"
        three.kill(signal.SIGTERM), time.sleep(2)
        busy, (there,) = client.found(me, "busy")
        for n in range(300):
            client.saved(me, busy, [{"post": {"channel": there, "content": content(os.urandom(9))}} for _ in range(250)])
            n % 30 or client.found(me, f"g{n}")
        time.sleep(10)
        if not os.environ.get("CONTROL"):
            subprocess.run(["mount", "-o", "remount,size=200m", disk], check=True)
        three.start(), time.sleep(8)
        ann = rig.home("ann", three.address)
        joined = ann.write(group_text, "join", 25)["status"]
        said, wrote = view(three), write(three)
        status = request(three.admin, "GET", "/status")
        subprocess.run(["mount", "-o", "remount,size=1g", disk], check=True)
        back = until(lambda: request(three.admin, "GET", "/ready") and view(three) == "ok", 40)
        erased = [l.split("shard=")[-1] for l in (rig.dir / f"{three.name}.log").read_text().splitlines() if "make room" in l]
        finding(said == "ok" and joined == "saved" and back, f"node 3 erased {erased}, and knows {status['groups']} groups and {len(status['suspended'])} of 1 suspensions; a member's join through it is {joined} after 25 s; it answers a read of its old group with {said}, and a post with {wrote}; with room again it is ready: {bool(back)}")
    finally:
        three.kill(), subprocess.run(["umount", "-l", disk])
