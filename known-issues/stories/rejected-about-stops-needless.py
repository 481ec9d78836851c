"""Offline, Mo changes the About of a public group, makes the group private, and posts. Meanwhile Ann makes it private herself. Both of Mo's changes are rejected as conflicts.
The group is private already and Mo never made it public, so the post gains no reader and must be sent. CONTROL=1: Mo leaves the About alone."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, mo = map(rig.home, ["ann", "mo"])
    group = ann.found()
    mo.join(group)
    ann.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["profile"]})
    ann.saved(group, "assign_role", role="mod", member=mo.me()["did"], on=True)
    until(lambda: not mo.read(group)["stale"], 20, "a read"), time.sleep(1), mo.kill(signal.SIGTERM), mo.restart()
    changes = [] if os.environ.get("CONTROL") else [mo.write(group, "set_profile", about="Mondays")]
    changes.append(mo.write(group, "set_profile", public=False))
    post = mo.post(group, "hello", wait=0)
    ann.saved(group, "set_profile", public=False)
    mo.kill(signal.SIGTERM), mo.restart(*rig.servers())
    post = mo.state(post, 20)
    finding(post["status"] == "saved", f"Mo's changes end as {[mo.state(it, 5)['reason'] for it in changes]}, and the post is {post['status']}: {post['message']}")
