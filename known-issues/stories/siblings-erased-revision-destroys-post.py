"""Ann revises a saved post on her phone, offline, and it syncs with her laptop. A stolen tablet hands the laptop a retraction, which erases both texts there. She revokes the
tablet by phrase on another server. The laptop goes online and delivers the phone's revision with no text. The host erases the saved text, and the post is blank while the phone is away.

Promise: docs/guarantees.md 1 (only a withdrawal, a full cache or a disaster takes a text from the host); what is left of erased-revision-destroys-saved-post. CONTROL=1 revokes on the laptop.
Cause: `textless` (hearth-home/src/owning/textless.rs) abandons another device's revision only once the revocation is known here, and by then the outbox has sent it.
"""
from rig import *
from lines import command

with Rig() as rig:
    rig.init()
    laptop, phone, thief, bob = map(rig.home, ("laptop", "phone", "thief", "bob"))
    group = bob.found()
    laptop.join(group), laptop.pair(phone), laptop.pair(thief)
    post = laptop.post(group, "v1")["uri"]
    for home in phone, thief, laptop:
        until(lambda: command(home, "flush")[0] == 0, 40, "flush")
    key, phrase = thief.api("list-devices")["this"], laptop.api("show-phrase")["phrase"]
    for home in laptop, phone, thief:
        home.restart()
    revision = phone.write(group, "revise", post=post, text="v2")
    until(lambda: phone.api("sync-peers") and laptop.pending(), 20, "the laptop has the revision")
    phone.kill()
    thief.write(group, "retract", post=post)
    until(lambda: thief.api("sync-peers") and len(laptop.pending()) >= 2, 20, "the laptop has the retraction")
    thief.kill()
    if os.environ.get("CONTROL"):
        laptop.api("revoke-device", key=key)
    else:
        other = rig.home("other")
        command(other, "account", "recover", stdin=phrase)
        for edit in other.api("revoke-device", key=key, phrase=phrase)["edits"]:
            other.state(edit, 20)
        other.kill()
    laptop.restart(*rig.servers())
    fate = laptop.state(revision, 15)["status"]
    time.sleep(2)
    text = until(lambda: bob.shown(group, post)["text"], 6)
    finding(text, f"the revision is {fate}, and the post's text is {text}")
