"""Mo, a moderator of a private group, is offline. He bans Bob, and then posts. His role has been taken meanwhile, so the ban is rejected.
Bob must not read the post that was written behind it. CONTROL=1: Mo keeps his role."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, mo, bob = map(rig.home, ["ann", "mo", "bob"])
    group, secret, him = ann.found(public=False), mark(), mo.me()["did"]
    mo.join(group), bob.join(group)
    ann.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["ban"]})
    ann.saved(group, "assign_role", role="mod", member=him, on=True)
    until(lambda: not mo.read(group)["stale"], 20, "a read"), mo.restart()
    os.environ.get("CONTROL") or ann.saved(group, "assign_role", role="mod", member=him, on=False)
    ban, post = mo.write(group, "ban", member=bob.me()["did"], on=True), mo.post(group, secret, wait=0)
    mo.restart(*rig.servers())
    ban, post = mo.state(ban, 20), mo.state(post, 20)
    seen = until(lambda: secret in [it["text"] for it in bob.read(group)["posts"]], 5)
    finding(not seen, f"the ban is {ban['status']}, the later post is {post['status']}, and Bob {'reads' if seen else 'cannot read'} it")
