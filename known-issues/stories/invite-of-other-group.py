"""Ann copies the id of a co-moderator's invite from `invite list` of one group, and revokes it, naming her other group by mistake.
Her server shows that invite in the first group, so it must refuse, and not leave the revocation waiting for ever."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = rig.home("ann"), rig.home("bob")
    right, wrong = ann.found(), ann.found()
    bob.join(right)
    ann.saved(right, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["invite"]})
    ann.saved(right, "assign_role", role="mod", member=bob.me()["did"], on=True)
    (ann if os.environ.get("CONTROL") else bob).saved(right, "create_invite", uses=5, lasts_ms=10**8)
    invite = ann.cli("invite", "list", right)["invites"][0]["id"]
    said = ann.cli("--wait", "15", "invite", "revoke", wrong, invite)
    finding("error" in said, f"the revocation is {said.get('status', 'refused')} ({said.get('why')}); invites still valid: {len(ann.cli('invite', 'list', right)['invites'])}")
