"""Ann is cut off, and syncs with Bob, who reaches the host. The host is restored, and loses nothing. Ann then posts, and revises an old post.
Bob must bring her the verdicts and his news, and the group must not lose the old post's text. CONTROL=1: no restore."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group = bob.found()
    ann.join(group), ann.add_peer(bob)
    old = ann.post(group, "old")
    ann.read(group), bob.read(group), time.sleep(2)
    ann.kill(signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        rig.backup(), rig.restore()
        until(bob.heard_of_loss, 30, "Bob hears of it")
        until(lambda: not bob.cli("group", "show", group)["seal"], 60, "the seal is gone")
    bob.post(group, "news")
    ann.restart()
    edits = ann.post(group, "mine", wait=0), ann.write(group, "revise", post=old["uri"], text="revised")
    texts = lambda it: [p["text"] for p in it.read(group)["posts"]]
    def is_right():
        ann.cli("peer", "sync"), time.sleep(1)
        return all(ann.state(it)["status"] == "saved" for it in edits) and texts(ann) == texts(bob) == ["revised", "news", "mine"]
    right = until(is_right, 40)
    finding(right, f"Ann's edits are {[ann.state(it)['status'] for it in edits]}; she reads {texts(ann)}, and Bob {texts(bob)}")
