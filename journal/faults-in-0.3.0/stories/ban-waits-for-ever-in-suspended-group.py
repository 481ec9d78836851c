"""The operator suspends a group. Its owner, who is online, writes a post, takes a member's role, makes the group private and bans that member, a few seconds apart. The first three
wait for the suspension to end, as they should. The ban waits too, "for an earlier edit of yours", and so would a removal, a timeout or a hiding. The change to private is
listed as `unanswered` all the while. So the owner cannot clean up the group that was suspended for want of that.

Promise: O11 (a suspended group saves moderation); L10 and the table of docs/protocol/order.md (moderation passes an edit "that it does not name or undo, and that waits for a seal or a suspension to end").
Cause (read, not traced): crates/hearth-client/src/outbox/flight.rs lets edits pass in their queue only for a seal (`may_be_passed`), so the post's `suspended` halts the live queue at each try.
`Mark::may_pass_seal` counts the taking of a role and a private profile as able to pass, so one of them is taken to be on its way though it is never answered, and `Order::needs`
has all later moderation wait for it. The same steps under a seal are all saved, and a restart of the personal server frees the ban.

CONTROL=1 leaves out the post, and the ban is then saved at once.
"""
from rig import *

with Rig() as rig:
    ann, bob = rig.init().home("ann"), rig.home("bob")
    group, did = ann.found(), bob.me()["did"]
    bob.join(group)
    ann.saved(group, "create_role", spec=dict(name="staff", rank=1, permissions=[]))
    ann.saved(group, "assign_role", role="staff", member=did, on=True)
    rig.op("suspend", group)
    if not os.environ.get("CONTROL"):
        ann.post(group, "What has happened?", wait=5)
    ann.write(group, "assign_role", 5, role="staff", member=did, on=False)
    ann.write(group, "set_profile", 5, public=False)
    ban = ann.write(group, "ban", 45, member=did, on=True)
    finding(ban["status"] == "saved", f"the ban is {ban['status']}; the outbox has {[(it['action'], it['why']) for it in ann.pending()]}")
