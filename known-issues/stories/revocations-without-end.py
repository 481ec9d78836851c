"""Ann has revoked a phone, also in a group that Bob founded after the backup. After the restore Bob stays away, so that group does not come back.
Her server must not sign new revocations for ever. CONTROL=1: Bob returns."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    ann.found()
    phone = ann.pair(rig.home("phone"))
    device = phone.me()["device"]
    phone.kill(), rig.backup()
    ann.join(bob.found())
    ann.cli("device", "revoke", device)
    time.sleep(2), bob.kill(), rig.restore()
    if os.environ.get("CONTROL"):
        bob.start()
    counts = []
    for _ in range(4):
        time.sleep(25)
        counts.append(sum(e["action"] == "revokeKey" for e in ann.api("list-outbox")["edits"]))
    finding(counts[-1] <= 3, f"revocations in Ann's outbox, every 25 s: {counts}")
