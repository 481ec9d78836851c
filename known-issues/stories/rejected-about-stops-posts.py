"""Mo is offline, and changes the About of a group that has always been private. His role is gone, and his phone hears that the change is rejected. His laptop has queued a post
meanwhile, and hears of that from the phone with no host in reach. The post gains no reader, so it must be sent. CONTROL=1: the laptop hears it from the host."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, laptop = map(rig.home, ["ann", "laptop"])
    group, mo = ann.found(public=False), laptop.me()["did"]
    laptop.join(group)
    ann.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["profile"]})
    ann.saved(group, "assign_role", role="mod", member=mo, on=True)
    phone = laptop.pair(rig.home("phone"))
    for home in laptop, phone:
        until(lambda: not home.read(group)["stale"], 20, "a read"), home.restart()
    ann.saved(group, "assign_role", role="mod", member=mo, on=False)
    about = laptop.write(group, "set_profile", about="Mondays")
    until(lambda: phone.state(about), 30, "the phone has the change"), phone.kill()
    post = laptop.post(group, "hello", wait=0)
    laptop.kill(), phone.restart(*rig.servers())
    assert phone.state(about, 20)["reason"] == "not_permitted"
    phone.kill()
    if not os.environ.get("CONTROL"):
        phone.restart(), laptop.restart()
        until(lambda: laptop.cli("peer", "sync") and laptop.state(about)["status"] == "rejected", 30, "the laptop hears of it"), phone.kill()
    laptop.restart(*rig.servers())
    post = laptop.state(post, 20)
    finding(post["status"] == "saved", f"the post is {post['status']}: {post['message']}")
