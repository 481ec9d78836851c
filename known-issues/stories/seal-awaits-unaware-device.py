"""Ann founds a group on her laptop. She has granted a phone, which never syncs with the laptop and so has never heard of the group. The host is restored.
Both devices are online, so the seal must end by itself. CONTROL=1: the phone has posted there."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    laptop, phone = rig.home("laptop"), rig.home("phone")
    group = laptop.found()
    grant = laptop.api("grant-device", key=phone.api("request-device")["key"], name="phone")["grant"]
    phone.api("add-member", name="me", origin={"grant": grant})
    os.environ.get("CONTROL") and phone.post(group, "hello")
    rig.backup()
    rig.restore()
    until(laptop.heard_of_loss, 60, "the laptop hears of the loss")
    has_ended = until(lambda: "Nothing is sealed" in rig.op("seals"), 60)
    finding(has_ended, f"with both of Ann's devices online, the seal has ended: {bool(has_ended)}")
