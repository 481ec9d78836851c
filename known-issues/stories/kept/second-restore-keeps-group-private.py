"""The operator restores an old backup by mistake, and then the newest, in which the group is private. In between, a moderator who never heard of that
changes the description, and the operator ends the seal so that this is saved. No log held both profiles, so the stricter must prevail.

Promise: docs/protocol/losses.md, "Which edit prevails"."""
from rig import *

with Rig() as rig:
    rig.init()
    ann, max, bob = rig.home("ann"), rig.home("max"), rig.home("bob")
    group, secret = ann.found(), mark()
    max.join(group), bob.join(group)
    ann.saved(group, "create_role", spec={"name": "editor", "rank": 5, "permissions": ["profile"]})
    ann.saved(group, "assign_role", role="editor", member=max.me()["did"], on=True)
    rig.backup()
    max.kill()
    ann.saved(group, "set_profile", name=None, about=None, public=False, open=False)
    post = bob.post(group, secret)
    assert post["status"] == "saved", f"set-up: {post}"
    rig.op("backup", rig.dir / "newest.backup")
    ann.kill(), bob.kill()
    rig.restore()
    max.start()
    until(lambda: max.heard_of_loss() and not max.read(group)["stale"], 60, "Max is back")
    rig.op("unseal", group)
    max.saved(group, "set_profile", name=None, about="We are back", public=None, open=None)
    time.sleep(2)  # His server may fetch a proof meanwhile. The ending is the same without one.

    (rig.dir / "newest.backup").replace(rig.dir / "host.backup")
    rig.restore()
    ann.start(), bob.start()  # Now nobody is away.
    has_text = lambda home: secret in [it["text"] for it in home.read(group)["posts"]]
    until(lambda: has_text(max) and not any(home.pending() for home in (ann, max, bob)), 120, "the seal ends, and a member reads the post")
    stranger = rig.home("stranger")
    leaked = until(lambda: has_text(stranger), 10)
    finding(not leaked, f"with everyone back, a stranger {'reads' if leaked else 'cannot read'} a post that the restored backup had in a private group")
