"""Offline, Mo bans Ann on his laptop, which he may not do, and then posts on his phone. Carl's server takes the post to carry before the phone has the ban.
The ban is rejected, and the phone gives the post up. It must then not be saved. CONTROL=1: Carl's server takes nothing."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, laptop, carl = map(rig.home, ["ann", "laptop", "carl"])
    group = ann.found(public=False)
    carl.join(group), laptop.join(group)
    phone = laptop.pair(rig.home("phone"))
    for home in laptop, phone, carl:
        until(lambda: len(home.cli("members", group).get("members", [])) == 3 and not home.read(group)["stale"], 20, "a read")
    phone.kill(), carl.restart(), laptop.restart()
    laptop.write(group, "ban", member=ann.me()["did"], on=True), laptop.kill(), phone.restart()
    post = phone.post(group, "not for Ann", wait=0)
    os.environ.get("CONTROL") or phone.add_peer(carl)
    carl.kill(), laptop.start()
    until(lambda: laptop.cli("peer", "sync") and len(phone.pending()) == 2, 30, "the phone has the ban"), laptop.kill()
    phone.restart(*rig.servers())
    assert phone.state(post, 20)["reason"] == "refused"
    phone.kill(), carl.restart(*rig.servers())
    until(lambda: ann.read(group)["posts"], 20)
    texts = [it["text"] for it in ann.read(group)["posts"]]
    finding(not texts, f"Ann reads {texts}")
