"""After `hearth restore`, a `write` that is repeated with the same `once` posts a second time, though the server has fetched the first post.

L27: "A `write` with `once` is safe to repeat and returns the same edits". L64 and X64 do not list `once` among what a restore loses. A bot that resumes from its
last noted entry therefore answers again all that it answered since the backup.
Cause: `once` is the edit's nonce, and is looked up only among the signed edits on this server (crates/hearth-home/src/writes/once.rs `made_for`). Posts made
since the backup come back as `recovered` records with no edit (owning/fetching.rs), and the host is not asked. CONTROL=1 takes the backup after the write.
"""
from rig import *
from plain_home import plain_home

CONTROL = bool(os.environ.get("CONTROL"))
with Rig(nodes=1, shards=1).init() as rig:
    ann, bot = plain_home(rig, "ann"), plain_home(rig, "bot")
    group, text = ann.found(), mark()
    bot.join(group)
    write = lambda: bot.state(bot.api("write", group=group, once="invoice 17", change=dict(post=dict(channel="general", text=text)))["edits"][0], 20)
    back_up = lambda: bot.cli("backup", rig.dir / "backup")["bytes"]
    CONTROL or back_up()
    first = write()
    assert first["status"] == "saved" and write()["id"] == first["id"], "set-up"
    CONTROL and back_up()
    bot.kill()
    shutil.rmtree(bot.dir)
    assert bot.cli("restore", rig.dir / "backup")["members"] == 1
    bot.start()
    until(lambda: text in str(bot.api("list-records")), 30, "the restored server has the post")
    with contextlib.suppress(Refused):
        write()
    count = sum(it["text"] == text for it in ann.read(group)["posts"])
    finding(count == 1, f"one `once`, and the group has the post {count} time(s)")
