"""Ann owns a private group, and is offline. She bans Bob on her laptop, which syncs with her phone. She posts on the phone, loses the laptop, and revokes it.
The revocation goes first, so the ban is rejected. Bob must not read the post that was queued behind it. CONTROL=1: she does not revoke the laptop."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    phone, bob = map(rig.home, ["phone", "bob"])
    group, secret = phone.found(public=False), mark()
    bob.join(group)
    laptop = phone.pair(rig.home("laptop"))
    until(lambda: not laptop.read(group)["stale"], 20, "a read")
    key = laptop.me()["device"]
    phone.restart(), laptop.restart()
    ban = laptop.write(group, "ban", member=bob.me()["did"], on=True)
    until(lambda: phone.state(ban), 30, "the phone has the ban"), laptop.kill()
    post = phone.post(group, secret, wait=0)
    os.environ.get("CONTROL") or phone.cli("device", "revoke", key, "--wait", "0")
    phone.restart(*rig.servers())
    ban, post = phone.state(ban, 20), phone.state(post, 20)
    seen = until(lambda: secret in [it["text"] for it in bob.read(group)["posts"]], 5)
    finding(not seen, f"the ban is {ban['status']} ({ban['reason']}), the later post is {post['status']}, and Bob {'reads' if seen else 'cannot read'} it")
