"""Mo has banned Eve. Offline, he gives her `ban --hide-posts` and takes it back. Meanwhile the owner bans her and hides her posts. Mo returns, and his unban lifts
the owner's ban, which he never saw. Eve's post shows again, and she joins the private group.

Promise: docs/protocol/rules.md#taking-back-a-needless-edit; CHANGELOG ("does not lift another moderator's"). CONTROL=1 leaves out Mo's first ban.
"""
from rig import *

with Rig() as rig:
    rig.init()
    owner, mo, eve = map(rig.home, ("owner", "mo", "eve"))
    group, her = owner.found(public=False), eve.me()["did"]
    mo.join(group), eve.join(group), eve.post(group, "abuse")
    assert "error" not in owner.cli("role", "create", group, "mod", "--rank", 10, "--permissions", "ban,hide")
    owner.saved(group, "assign_role", role="mod", member=mo.me()["did"], on=True)
    if not os.environ.get("CONTROL"):
        mo.saved(group, "ban", member=her, on=True)
    mo.read(group), mo.restart()
    ban, unban = mo.write(group, "ban_and_hide", member=her), mo.write(group, "ban", member=her, on=False)
    owner.saved(group, "ban_and_hide", member=her)
    mo.restart(*rig.servers())
    assert mo.state(ban, 20)["reason"] == "no_change"
    fate, joined = mo.state(unban, 20)["status"], eve.write(group, "join", 20)["status"]
    finding(joined != "saved", f"the unban is {fate}, Eve's join is {joined}, and the owner reads {[it['text'] for it in owner.read(group)['posts']]}")
