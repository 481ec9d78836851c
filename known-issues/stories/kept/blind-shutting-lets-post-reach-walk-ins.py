"""A group is private, and takes requests that need approval. While Ann is offline, a moderator ends approval and then makes it public. Ann, who has seen neither, asks for it to be private and posts.
Both are saved, but the group is left open with no approval, so any stranger joins and reads the post. Had her view shown it as public with approval, the same change would be a conflict. 0.3.0 rejects both.

Promise: docs/protocol/rules.md#shutting-a-group (a `conflict` "if it would leave the group open with no approval, when its `saw` is absent or has `approval`"); C8, C54, L10.
Cause: since 144244c7 a personal server sends `shuts` with no `saw` if its view is private already (writes/shutting.rs). In core/src/rules/sight.rs such an edit is not `is_safe_unseen`, but then passes as
any blind edit does, since `opens_with_another` asks only whether approval was changed after access.

CONTROL=1 has the moderator make the same two changes in the other order.
"""
from rig import *

with Rig(nodes=1) as rig:
    rig.init()
    ann, mod, eve = rig.home("ann"), rig.home("mod"), rig.home("eve")
    group = ann.found()
    mod.join(group)
    ann.saved(group, "create_role", spec={"name": "door", "rank": 5, "permissions": ["invite", "remove", "ban", "profile"]})
    ann.saved(group, "assign_role", role="door", member=mod.me()["did"], on=True)
    ann.saved(group, "set_door", approval=True)
    last = ann.saved(group, "set_profile", public=False)
    until(lambda: min(it.read(group)["seq"] for it in (ann, mod)) >= last["seq"], 20, "both see it")
    time.sleep(6)
    ann.kill(signal.SIGTERM), ann.restart()
    steps = [("set_door", dict(approval=False)), ("set_profile", dict(public=True))]
    for change, fields in steps[::-1 if os.environ.get("CONTROL") else 1]:
        seq = mod.saved(group, change, **fields)["seq"]
        until(lambda: mod.read(group)["seq"] >= seq, 20, "the moderator sees it")
    shut, post = ann.write(group, "set_profile", public=False), ann.post(group, text := mark(), wait=0)
    ann.restart(*rig.servers())
    shut, post = ann.state(shut, 30), ann.state(post, 30)
    joined = eve.write(group, "join", 30)["status"]
    is_read = joined == "saved" and until(lambda: text in str(eve.read(group)), 8)
    finding(not is_read, f"the change to private is {shut['status']} {shut.get('reason') or ''}, the post behind it {post['status']}, a stranger's join {joined}, and the stranger {'reads' if is_read else 'does not read'} the post")
