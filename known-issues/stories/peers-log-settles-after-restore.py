"""The host was restored once, long ago. Ann is cut off; Carl carries her post, and she sees it in the log of Bob, who is cut off too and has no receipt. The channel is then made read-only,
and the host is restored again. If her server called the post saved, it must be saved again. CONTROL=1: no earlier restore."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob, carl = homes = list(map(rig.home, ["ann", "bob", "carl"]))
    group = bob.found()
    ann.join(group), carl.join(group)
    if not os.environ.get("CONTROL"):
        rig.backup(), rig.restore(), [until(h.heard_of_loss, 30, "all hear of it") for h in homes]
        until(lambda: "Nothing is sealed" in rig.op("seals"), 60, "the seal is gone")
    bob.post(group, "all is well")
    for h in homes:
        until(lambda: len(h.read(group)["posts"]) == 1 and not h.cli("members", group)["stale"], 20, "all read")
    time.sleep(2), rig.backup(), ann.kill(signal.SIGTERM), ann.restart()
    post = ann.post(group, "carried", wait=0)
    bob.kill(signal.SIGTERM), carl.kill(signal.SIGTERM), carl.restart(), ann.add_peer(carl), ann.kill(signal.SIGTERM), carl.restart(*rig.servers()), bob.start()
    until(lambda: "carried" in [p["text"] for p in bob.read(group)["posts"]], 30, "it is carried")
    carl.kill(), bob.cli("channel", "limit", group, "general", "--read-only", "true"), time.sleep(3), bob.kill(signal.SIGTERM), bob.restart()
    ann.start(), ann.add_peer(bob), time.sleep(3)
    before = ann.state(post); v = ann.read(group)
    print([p["text"] for p in v["posts"]], [p["text"] for p in v["pending"]])
    ann.kill(signal.SIGTERM), rig.restore(), bob.restart(*rig.servers())
    time.sleep(3), until(lambda: "Nothing is sealed" in rig.op("seals"), 60, "the seal is gone")
    ann.restart(*rig.servers()), time.sleep(8)
    after = ann.state(post, 20)
    finding(before["status"] != "saved" or after["status"] == "saved", f"the post was {before['status']} {before['seq']}, and is now {after['status']} {after['reason']}")
