"""Offline, Mo gives `ban --hide-posts` to Eve and takes it back. Meanwhile the owner bans her. Mo returns, and his unban lifts the owner's ban, which he never saw.
Eve joins the private group again.

Promise: an offline unban lifts no ban of another moderator. CONTROL=1 is a plain ban.
Cause: `banAndHide` is saved on top of another's plain ban, and `liftings::note` (hearth-core/src/rules/liftings.rs) notes a mistake only for `no_change`.
"""
from rig import *

with Rig() as rig:
    rig.init()
    owner, mo, eve = map(rig.home, ("owner", "mo", "eve"))
    group, her = owner.found(public=False), eve.me()["did"]
    mo.join(group), eve.join(group)
    assert "error" not in owner.cli("role", "create", group, "mod", "--rank", 10, "--permissions", "ban,hide")
    owner.saved(group, "assign_role", role="mod", member=mo.me()["did"], on=True)
    mo.read(group), mo.restart()
    mo.write(group, "ban", member=her, on=True) if os.environ.get("CONTROL") else mo.write(group, "ban_and_hide", member=her)
    unban = mo.write(group, "ban", member=her, on=False)
    owner.saved(group, "ban", member=her, on=True)
    mo.restart(*rig.servers())
    fate, joined = mo.state(unban, 20)["status"], eve.write(group, "join", 20)["status"]
    finding(joined != "saved", f"the unban is {fate}, and Eve's join is {joined}")
