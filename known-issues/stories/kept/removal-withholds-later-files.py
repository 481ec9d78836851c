"""Wren signed up on Olive's server, and was its only member in a private group of someone else's. Olive removes her and restarts. Later the host is restored from a backup, and
the group's seal ends. Then Bo, on Olive's server, joins that group and posts a file, which its readers must be able to fetch.

Promise: docs/guarantees.md 1. A server once kept a removed member's closings, which nobody there could recall, and so withheld that group's files for good.
CONTROL=1: Olive removes nobody."""
from lodging import *

with Rig() as rig:
    rig.init()
    ann, olive, leaver = rig.home("ann"), house(rig, "olive"), rig.home("leaver")
    hall, altos = olive.found(), ann.found(public=False, open=False)
    olive.api("set-sign-ups", group=hall, people=10)
    wren, bo = (Newcomer(olive, name).sign_up(invite(olive, hall)) for name in ("Wren", "Bo"))
    code = invite(ann, altos)
    leaver.saved(code, "join"), leaver.saved(altos, "leave")
    wren.saved(code, "join")
    assert wren.post(altos, "hello")["status"] == "saved"
    time.sleep(3)
    if not CONTROL:
        olive.cli("sign-up", "remove", wren.did, "--erase-records")
    olive.restart(*rig.servers())

    rig.backup()
    rig.restore()
    until(lambda: (it := ann.api("show-group", group=altos))["epoch"] > 1 and not it["stale"] and not it["seal"], 60, "the seal ends")
    bo.saved(invite(ann, altos), "join")  # The loss has ended the first invite.
    post = bo.post(altos, "the score", file=b"notes")
    assert post["status"] == "saved"
    got = until(lambda: ann.api("get-attachment", group=altos, post=post["uri"], file=0), 30)
    olive.restart(*rig.servers())
    got = got or until(lambda: ann.api("get-attachment", group=altos, post=post["uri"], file=0), 15)
    owed = bo.resident().api("pay-texts", wait_ms=5000)["owed"]
    finding(bool(got), f"Bo's saved file {'can' if got else 'cannot'} be fetched; his server owes {owed} texts, and says of the post: {bo.state(post)['why']}")
