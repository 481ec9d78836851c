"""Ann's stolen tablet retracts her post with a file, and her laptop hears of that. She revokes the tablet, the retraction is rejected, and the post
and its file show again. She then revises the post's text on the laptop, online. A revision must keep the file, or be refused."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    laptop, bob, cy = rig.home("laptop"), rig.home("bob"), rig.home("cy")
    group, file = laptop.found(), mark().encode()
    bob.join(group), cy.join(group)
    post = laptop.post(group, "first", file=file)["uri"]
    tablet = laptop.pair(rig.home("tablet"))
    key = tablet.api("list-devices")["this"]
    until(lambda: tablet.shown(group, post)["text"], 20, "a first read")
    time.sleep(2)
    laptop.restart(), tablet.restart()
    if not os.environ.get("CONTROL"):
        retraction = tablet.write(group, "retract", post=post)
        tablet.cli("peer", "sync")
        until(lambda: laptop.state(retraction), 20, "the laptop has the retraction")
    tablet.kill()
    laptop.cli("--wait", "0", "device", "revoke", key)
    laptop.restart(*rig.servers())
    until(lambda: not laptop.pending() and laptop.shown(group, post)["text"] == "first", 30, "the post shows again")
    laptop.cli("device", "retractions", "--dismiss")
    assert "error" not in bob.cli("save", post, rig.dir / "before"), "set-up: the file can be had"
    revision = laptop.cli("--wait", "20", "revise", post, "second")
    time.sleep(8)
    laptop.restart(*rig.servers())
    until(lambda: not laptop.read(group)["stale"], 20, "the laptop is back")
    saves = {it.name: it.cli("save", post, rig.dir / f"after-{it.name}").get("error", "saved") for it in (laptop, cy)}
    finding(set(saves.values()) == {"saved"}, f"the revision is {revision.get('status', 'refused')}; saving the file afterwards: {saves}; "
            f"the file's bytes are on the disks of {sorted({it.split('/')[0] for it in rig.on_disk(file.decode())} - {'before'})}")
