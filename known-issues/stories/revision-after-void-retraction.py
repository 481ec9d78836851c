"""A stolen tablet retracts Ann's post, her phone hears of that, and she revokes the tablet in time: the retraction is rejected, and the post shows again.
On her phone she now revises the post while offline, and the phone restarts. The revision's text must be kept, and reach the group."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    laptop, bob = rig.home("laptop"), rig.home("bob")
    group, text = laptop.found(), mark()
    bob.join(group)
    post = laptop.post(group, "first")["uri"]
    phone, tablet = laptop.pair(rig.home("phone")), laptop.pair(rig.home("tablet"))
    tablet.add_peer(phone)
    key = tablet.api("list-devices")["this"]
    for home in phone, tablet:
        until(lambda: home.shown(group, post)["text"], 20, "a first read")
    laptop.cli("peer", "sync"), laptop.kill(), phone.restart(), tablet.restart()
    if not os.environ.get("CONTROL"):
        retraction = tablet.write(group, "retract", post=post)
        tablet.cli("peer", "sync")
        until(lambda: phone.state(retraction), 20, "the phone has the retraction")
    tablet.kill(), phone.kill(), laptop.restart(*rig.servers())
    assert laptop.cli("--wait", "20", "device", "revoke", key)["edits"][0]["status"] == "saved"
    phone.restart(*rig.servers())
    until(lambda: not phone.pending() and phone.shown(group, post)["text"] == "first", 30, "the post shows again")
    phone.cli("device", "retractions", "--dismiss")
    laptop.kill(), phone.restart()
    try:
        revision = phone.write(group, "revise", post=post, text=text)
    except Refused as why:
        print("offline:", why)
        phone.restart(*rig.servers())
        until(lambda: not phone.read(group)["stale"], 20, "the phone is back")
        revision = phone.write(group, "revise", post=post, text=text)
    phone.restart(*rig.servers()), laptop.restart(*rig.servers())
    verdict = phone.state(revision, 30)
    until(lambda: bob.shown(group, post)["text"] == text, 15)
    kept, seen = [it.name for it in (phone, laptop) if text in str(it.cli("records"))], bob.shown(group, post)
    finding(kept and seen["text"] == text, f"the revision is {verdict['status']} ({verdict['reason']}); its text is in the records of {kept}; Bob sees the post as {seen['status']}")
