"""Node 3 is down. One block of a group's rows is bad on every node. The leader still has those rows in memory, and node 2 has not since its restart.
An edit needs the block, so only the leader can apply it. The shard's other group should go on. CONTROL=1 leaves node 3 up."""
from rig import *
from wire import Client, content, edit, someone
with Rig(shards=1) as rig:
    rig.init()
    (one, two, three), ann = rig.nodes, someone()
    client = Client(one.address)
    damaged, (channel,) = client.found(ann, "damaged")
    posts = [id for _ in range(12) for id in client.saved(ann, damaged, [{"post": {"channel": channel, "content": content(os.urandom(9))}} for _ in range(250)])]
    time.sleep(6)
    sound, (other,) = client.found(ann, "sound")
    time.sleep(6)
    two.kill(signal.SIGTERM), two.start(), rig.ready()
    until(lambda: request(one.admin, "GET", "/status")["shards"][0]["leader"] == 1, 60, "node 1 leads")
    time.sleep(3)
    os.environ.get("CONTROL") or three.kill()
    runs = [{"token": n, "run": ann.seal(damaged, [edit({"retract": {"post": id}}) for id in posts[n:n + 2500:10]])} for n in (0, 505)]
    for node in rig.nodes:
        with open(max((node.dir / "data/state").glob("*.layer"), key=lambda it: it.stat().st_size), "r+b") as layer:
            data = layer.read()
            layer.seek(at := len(data) // 2), layer.write(bytes([data[at] ^ 1]))
    client = Client(one.address)
    client.send("submit", {"runs": runs})
    time.sleep(10)
    def saves() -> bool:
        with contextlib.suppress(OSError):
            link, post = Client(one.address), edit({"post": {"channel": other, "content": content(os.urandom(9))}})
            link.send("submit", {"runs": [{"token": 1, "run": ann.seal(sound, [post]), "bodies": []}]})
            return "saved" in link.wait("answers")["runs"][0]["outcome"].get("answers", [{}])[0]
        return False
    goes_on = until(saves, 40)
    finding(bool(goes_on), f"the group with no bad block saves {'a' if goes_on else 'no'} post")
