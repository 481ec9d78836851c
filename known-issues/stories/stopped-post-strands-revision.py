"""Mo, a moderator of a private group, is offline. He bans Bob and posts. His role is gone, so the ban is rejected and the post is not sent.
Back online, he revises that post. The revision must get a verdict, or be refused. CONTROL=1: Mo keeps his role."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, mo, bob = map(rig.home, ["ann", "mo", "bob"])
    group, him = ann.found(public=False), mo.me()["did"]
    mo.join(group), bob.join(group)
    ann.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["ban"]})
    ann.saved(group, "assign_role", role="mod", member=him, on=True)
    until(lambda: not mo.read(group)["stale"], 20, "a read"), mo.restart()
    os.environ.get("CONTROL") or ann.saved(group, "assign_role", role="mod", member=him, on=False)
    mo.write(group, "ban", member=bob.me()["did"], on=True)
    post = mo.post(group, "first", wait=0)
    mo.restart(*rig.servers())
    post = mo.state(post, 20)
    revision = mo.cli("revise", post["uri"], "second", "--wait", "0")
    if "id" in revision:
        mo.state(revision, 30), mo.restart(*rig.servers())
        revision = mo.state(revision, 60)
    finding(revision.get("status") != "pending", f"the post is {post['status']}, and its revision is {revision.get('status', 'refused')}: {revision['message']}")
