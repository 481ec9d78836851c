"""Ann retracts a post on her phone while her laptop is off, and Bob, the owner, witnesses it. The phone is lost. The operator replaces the signing key, with Bob online throughout.
Later the host is restored, and Ann revokes the phone. Bob must bring the retraction back. CONTROL=1: the key is not replaced."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    laptop, bob = rig.home("laptop"), rig.home("bob")
    group, text = bob.found(), mark()
    laptop.join(group)
    phone = laptop.pair(rig.home("phone"))
    post, key = phone.post(group, text), phone.api("peer-address")["address"].split("@")[0]
    until(lambda: laptop.state(post)["status"] == "saved", 20, "the laptop has it")
    rig.backup(), laptop.kill()
    retraction = phone.saved(group, "retract", post=post["uri"])
    until(lambda: bob.shown(group, post["uri"])["status"] == "retracted", 20, "Bob sees the retraction")
    time.sleep(3), phone.kill()
    os.environ.get("CONTROL") or rig.op("replace-key", f"--authority={rig.base}/authority")
    time.sleep(15), bob.read(group), bob.kill(), rig.restore(), laptop.start(), until(laptop.heard_of_loss, 30, "she is back")
    laptop.cli("device", "revoke", key)
    bob.start(), time.sleep(40)
    stranger = rig.home("stranger")
    seen = until(lambda: (view := stranger.read(group)) and not view["stale"] and text in [p["text"] for p in view["posts"]], 5)
    finding(not seen, f"a newcomer {'reads' if seen else 'cannot read'} the text that was retracted at {retraction['seq']}; Bob's view has it {bob.shown(group, post['uri'])['status']}; Ann is offered {laptop.cli('device', 'retractions')}")
