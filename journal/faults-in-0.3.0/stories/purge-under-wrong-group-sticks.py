"""A community has once been restored. Its operator purges a post and names the wrong one of two groups. The command fails with "no such post or group now, so check what you named".
They name the right group, and are told "The body is purged". The community's personal server goes on showing the text to every member, and keeps it on its disk, also after a restart.
No repeat of the purge helps. (The command that failed had already erased the text from the node for good.)

Promise: R26, and docs/operations.md: a purge binds the personal server that `hearth host` runs, within a second.
Cause: since 28acc8bf, ops/admin/actions.rs `order` takes a purge under any group id once the epoch is above 1. catalog/book.rs keeps one order for each post, and the first stands, so the
right log is never written down. Nodes go by the post alone, but hearth-client view/barred.rs `obey` and `purged_in` (and hearth-home driver/directives.rs) heed only a purge that names the view's log.

CONTROL=1 names the right group at once.
"""
from community import *

with Rig() as rig:
    host = Community(rig)
    group, other, text = host.group, host.found(), mark()
    author = host.own_server("author")
    author.saved(invite(host, group), "join")
    host.back_up()
    host.restore(accounts=None)
    until(lambda: "Nothing is sealed" in host.op("seals"), 60, "the seals end")
    reader = Browser(host, "reader").sign_up(invite(host, group))
    post = author.post(group, text)
    until(lambda: reader.shown(group, post["uri"])["text"] == text, 20, "the post is shown")

    if not CONTROL:
        with contextlib.suppress(Refused):
            host.op("purge", other, post["uri"])
    said = host.op("purge", group, post["uri"]).splitlines()[0]
    is_shown = lambda: until(lambda: reader.shown(group, post["uri"]), 20, "a read")["text"] == text
    time.sleep(10)
    shown, on_page, files = is_shown(), text in reader.page(f"group={group}"), len(rig.on_disk(text, host.dir))
    host.kill()
    host.start()
    host.op("purge", group, post["uri"])
    time.sleep(3)
    later = is_shown()
    finding(not (shown or on_page or files or later),
            f"{said!r}; 10 s later: given {shown}, on the page {on_page}, in {files} files; after a restart and another purge: given {later}")
