"""On her phone Ann bans Bob by mistake and unbans him, and he joins again. She later loses the phone, and revokes it. The host is restored and its key replaced, so no proof counts.
Everyone comes back. Bob, who was a member at the backup and at the disaster, must be one still. CONTROL=1: she does not ban or unban him."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group, him, edits = ann.found(), bob.me()["did"], []
    bob.join(group)
    phone = ann.pair(rig.home("phone"))
    key = phone.api("peer-address")["address"].split("@")[0]
    until(lambda: not phone.read(group)["stale"], 20, "a first read"), time.sleep(1), rig.backup()
    if not os.environ.get("CONTROL"):
        edits = [phone.saved(group, "ban", member=him, on=on) for on in (True, False)]
        bob.join(group), until(lambda: phone.cli("peer", "sync") and ann.state(edits[-1]), 20, "the laptop has them")
    post = bob.post(group, "back again")
    time.sleep(1), phone.kill(), ann.cli("device", "revoke", key), time.sleep(2), ann.kill(), bob.kill(), rig.restore()
    rig.op("replace-key", f"--authority={rig.base}/authority")
    ann.start(), bob.start(), until(ann.heard_of_loss, 30)
    time.sleep(10), until(lambda: not ann.pending() and not bob.pending(), 40)
    new, says = bob.post(group, "hello", wait=10), lambda it: it["reason"] or it["status"]
    finding(new["status"] == "saved", f"the ban and unban are {[says(ann.state(it)) for it in edits]}; Bob's once saved post is {says(bob.state(post))}, and a new one {says(new)}")
