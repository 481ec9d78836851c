"""The host and the owner's personal server are both restored from last night's backups. The seal ends by itself at once, and a member who was banned
today reads the private group, and its new posts. The operator has waived nothing.

O22: "After a disaster, neither a member whose ban was lost nor a device whose revocation was lost reads a private group that it could read before, unless
the operator ends the wait." X64 limits B3, L15, L56, L64 and L65, and not O22. An owner who comes back by `account recover` leaves the group sealed.
Cause: a restored server has the old device key and root key, and reports to the seal as if it had all that they ever signed
(crates/hearth-home/src/returning/reporting.rs never asks store/restored.rs), although it knows that it is a backup and has not heard the old epoch since.
Bob, who saw the ban, is offline and is not waited for. CONTROL=1 lets the owner's server keep its folder.
"""
from rig import *
from plain_home import plain_home

with Rig(nodes=1, shards=1).init() as rig:
    ann, bob, eve = (plain_home(rig, name) for name in ("ann", "bob", "eve"))
    group, banned = ann.found(public=False), eve.me()["did"]
    bob.join(group), eve.join(group)
    rig.backup()
    assert ann.cli("backup", rig.dir / "ann.backup")["bytes"]
    eve.kill()
    ann.saved(group, "ban", member=banned, on=True)
    assert not bob.read(group)["stale"]
    bob.kill(), ann.kill()
    rig.restore()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(ann.dir)
        assert ann.cli("restore", rig.dir / "ann.backup")["members"] == 1
    ann.start()
    until(ann.heard_of_loss, 30, "Ann's server hears of the loss")
    has_ended = until(lambda: (it := ann.api("show-group", group=group)) and not it["stale"] and (not it["seal"] or it["seal"]["ended"]), 20)
    status, secret = "refused", mark()
    with contextlib.suppress(Refused):
        status = ann.post(group, secret, wait=10)["status"]
    eve.start()
    has_read = until(lambda: any(it["text"] == secret for it in eve.read(group)["posts"]), 12)
    finding(not has_read, f"the seal {'ended' if has_ended else 'holds'}, Ann's new post is {status}, and the banned member {'reads it' if has_read else 'reads nothing'}")
