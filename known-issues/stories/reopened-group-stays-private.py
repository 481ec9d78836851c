"""After the backup a moderator makes a public group private, and its owner makes it public again. The host is restored, and the moderator stays away. The owner's change returns, and
she ends the seal. A stranger must be able to read the group, as at the backup and as at the loss. CONTROL=1: the moderator returns too."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, mo = map(rig.home, ["ann", "mo"])
    group = ann.found()
    mo.join(group)
    ann.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["profile"]})
    ann.saved(group, "assign_role", role="mod", member=mo.me()["did"], on=True)
    ann.post(group, "survives"), time.sleep(1), rig.backup()
    mo.saved(group, "set_profile", public=False), time.sleep(3)
    opening = ann.saved(group, "set_profile", public=True)
    time.sleep(1), os.environ.get("CONTROL") or mo.kill()
    rig.restore()
    until(ann.heard_of_loss, 30, "Ann hears of the loss"), time.sleep(8)
    os.environ.get("CONTROL") or ann.saved(group, "end_seal")
    stranger = rig.home("stranger")
    reads = until(lambda: stranger.read(group)["posts"], 10)
    shown = ann.cli("group", "show", group)
    finding(reads, f"the change to public is {ann.state(opening)['status']} again, the owner is shown public={shown.get('profile', shown).get('public')}, and a stranger {'reads' if reads else 'is refused'}")
