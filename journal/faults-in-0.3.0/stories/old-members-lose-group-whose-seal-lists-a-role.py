"""The host is upgraded, and a member of a PUBLIC group still runs 0.3.0, as the manual allows. A restore loses the taking of a role, and an upgraded holder proves it. For as long as the seal lists that,
the old server cannot read the group at all, not even its open channels: "has no copy of the group ... (the host did not answer)". That goes on after the operator has waived the absent moderator.

Promise: F6, F9, docs/formats.md step 5 ("Members upgrade last"); a sealed public group can be read. No document says that 0.3.0 must be upgraded first, and the error does not.
Cause: a6c89efa added `holding` and `hiding` to `Closes` (core/src/log/closings.rs). They get into the group's own core (`seal.missing`) and entries, which 0.3.0 cannot decode: "unknown variant `holding`".
If that is meant, the changelog must say so.

HEARTH_030 names a built 0.3.0. CONTROL=1 has the moderator ban Eve instead.
"""
import rig as lib
from staff_room import *
from plain_home import plain_home

new, old = lib.HEARTH, os.environ.get("HEARTH_030") or released("177a3317")
with Rig(nodes=1, shards=1) as rig:
    rig.init()
    ann, mod, eve = plain_home(rig, "ann"), plain_home(rig, "mod"), someone()
    lib.HEARTH = old
    zed = plain_home(rig, "zed")
    lib.HEARTH = new
    group, log = open_staff_room(rig, ann, [mod], [eve], public=True)
    zed.join(group), make_moderator(ann, group, mod)
    rig.backup()
    if os.environ.get("CONTROL"):
        mod.saved(group, "ban", member=eve.author, on=True)
    else:
        mod.saved(group, "assign_role", role="staff", member=eve.author, on=False)
    assert ann.post(group, "Eve is out", channel="back")["status"] == "saved"
    time.sleep(8)
    away = mod.me()["did"]
    mod.kill(), rig.restore()
    until(lambda: eve.author in rig.op("seals"), 60, "the seal lists the lost edit")
    rig.op("unseal", group, f"--waive={away}")
    seq = ann.post(group, "after the restore")["seq"]
    reads = until(lambda: zed.read(group)["seq"] >= seq, 40)
    finding(reads, f"the member on 0.3.0 {'reads' if reads else 'cannot read'} the public group: {str(zed.cli('read', group, 'general'))[:160]}")
