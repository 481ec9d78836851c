"""A revision of Ann's is rejected while its post is hidden, and both her devices hold it. She sends it again from her laptop, and later revises the post once more. The group then gets 3,000 posts.
Her phone, which has not synced, must refuse to send it a second time. CONTROL=1: the group gets no posts."""
from rig import *
from wire import *
with Rig(nodes=1) as rig:
    rig.init()
    laptop, client, bob = rig.home("laptop"), Client(rig.servers()[0]), someone()
    group, (channel,) = client.found(bob, "g")
    name = base32(group)
    laptop.join(name)
    post = laptop.post(name, "first")
    phone = laptop.pair(rig.home("phone"))
    hide = lambda on: client.saved(bob, group, [{"hide": {"post": unbase32(post["id"]), "on": on}}])
    hide(True)
    revision = laptop.write(name, "revise", 20, post=post["uri"], text="second")
    assert revision["status"] == "rejected", revision
    until(lambda: laptop.cli("peer", "sync") and phone.state(revision)["status"] == "rejected", 30, "the phone has it"), phone.kill(signal.SIGTERM)
    hide(False)
    assert laptop.cli("resend", revision["id"], "--wait=20")["status"] == "saved"
    laptop.saved(name, "revise", post=post["uri"], text="third"), laptop.kill(signal.SIGTERM)
    os.environ.get("CONTROL") or client.post(bob, group, channel, [mark() for _ in range(3000)])
    phone.start(), until(lambda: not phone.read(name, limit=1)["stale"], 30, "a read")
    again = phone.cli("resend", revision["id"], "--wait=20")
    finding(again.get("status") != "saved", f"the second sending is {again.get('status', 'refused')}, and the post reads {phone.shown(name, post['uri'])['text']!r}")
