"""Ann founds a private group on her laptop. After the backup she revokes that stolen laptop from a device that never wrote to the group. The host is restored.
The thief reports that the laptop has nothing to bring back, and that Ann has no other device. The group must stay sealed. CONTROL=1: her other device wrote there before the backup."""
from rig import *
from wire import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, client = someone(), Client(rig.servers()[0])
    laptop = ann.granting(os.urandom(32))
    group, (channel,) = client.found(laptop, "g", public=False)
    os.environ.get("CONTROL") and client.post(ann.granting(os.urandom(32)), group, channel, ["hello"])
    rig.backup()
    client.saved(ann, group, [{"revokeKey": {"key": laptop.key}}])
    rig.restore()
    thief = Client(rig.servers()[0])
    thief.submit(laptop, group, [{"report": {"epoch": thief.hello["epoch"], "devices": []}}])
    has_ended = until(lambda: "Nothing is sealed" in rig.op("seals"), 10)
    finding(not has_ended, f"the seal has ended on the word of the revoked laptop alone: {bool(has_ended)}")
