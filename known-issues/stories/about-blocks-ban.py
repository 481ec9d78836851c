"""Offline on her laptop, a moderator posts twice to a slow channel and changes the About of a group that is private already. Her phone syncs, and
the laptop sleeps. On the phone, online, she bans someone. Neither needs the slow post, so the ban must not wait for it."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    owner, laptop, bob = rig.home("owner"), rig.home("laptop"), rig.home("bob")
    group = owner.found(public=False)
    laptop.join(group), bob.join(group)
    owner.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["ban", "profile"]})
    owner.saved(group, "assign_role", role="mod", member=laptop.me()["did"], on=True)
    owner.saved(group, "create_channel", name="slow"), owner.saved(group, "limit_channel", channel="slow", slow_seconds=3600)
    phone = laptop.pair(rig.home("phone"))
    for home in laptop, phone:
        until(lambda: not home.read(group, "slow")["stale"], 20, "a first read")
    laptop.restart(), phone.restart()
    edits = [laptop.post(group, f"slow {n}", wait=0, channel="slow") for n in range(2)]
    if not os.environ.get("CONTROL"):
        edits.append(laptop.write(group, "set_profile", about="We meet on Fridays"))
    until(lambda: all(map(phone.state, edits)), 20, "the phone has the laptop's edits")
    laptop.kill(), phone.restart(*rig.servers())
    phone.state(edits[0], 20), time.sleep(3)
    ban = phone.write(group, "ban", member=bob.me()["did"], on=True)
    post = phone.post(group, "hello", wait=0)
    ban, post = phone.state(ban, 40), phone.state(post, 2)
    finding(ban["status"] == post["status"] == "saved", f"the ban is {ban['status']} ({ban['why']}), and a post to another channel {post['status']} ({post['why']}); the slow post is {phone.state(edits[1])['why']}")
