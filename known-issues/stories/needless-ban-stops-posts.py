"""Mo, a moderator of a private group, is offline. He bans Bob, and then posts. Meanwhile Ann has banned Bob herself, and taken Mo's role.
Bob is banned already, so the post gains no reader, and the manual says that it is sent. CONTROL=1: Mo keeps his role, and the ban is `no_change`."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, mo, bob = map(rig.home, ["ann", "mo", "bob"])
    group, him, target = ann.found(public=False), mo.me()["did"], bob.me()["did"]
    mo.join(group), bob.join(group)
    ann.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["ban"]})
    ann.saved(group, "assign_role", role="mod", member=him, on=True)
    until(lambda: not mo.read(group)["stale"], 20, "a read"), mo.restart()
    ann.saved(group, "ban", member=target, on=True)
    os.environ.get("CONTROL") or ann.saved(group, "assign_role", role="mod", member=him, on=False)
    ban, post = mo.write(group, "ban", member=target, on=True), mo.post(group, "hello", wait=0)
    mo.restart(*rig.servers())
    ban, post = mo.state(ban, 20), mo.state(post, 20)
    finding(post["status"] == "saved", f"the ban is {ban['reason']}, and the post is {post['status']}: {post['message']}")
