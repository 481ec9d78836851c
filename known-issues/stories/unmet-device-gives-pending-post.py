"""Ann writes a post offline on her laptop, which syncs with her phone and is switched off. The phone delivers it, and later retracts it. The host is restored from
between the two, and the laptop returns first. It has not synced with the phone, and yet a stranger gets the retracted text and file from it.

Promise: docs/guarantees.md, "A device gives no earlier text until it has synced with each paired device". With CONTROL=1 the laptop has heard the post's verdict.
Cause: hearth-home/src/store/unmet.rs takes a post that was pending here at the loss to be "known not to have been saved before". A paired device may have delivered it.
"""
from rig import *
from lines import command

with Rig() as rig:
    rig.init()
    laptop, phone, text, file = rig.home("laptop"), rig.home("phone"), mark(), mark().encode()
    group = laptop.found()
    laptop.pair(phone)
    for home in phone, laptop:
        until(lambda: command(home, "flush")[0] == 0, 40, "flush")
    laptop.restart()
    phone.restart()
    post = laptop.post(group, text, wait=0, file=file)
    until(lambda: laptop.api("sync-peers") and phone.pending(), 20, "the phone has the post")
    laptop.kill()
    phone.restart(*rig.servers())
    assert phone.state(post, 30)["status"] == "saved"
    if os.environ.get("CONTROL"):
        laptop.restart(*rig.servers())
        assert laptop.state(post, 30)["status"] == "saved"
        time.sleep(1)
        laptop.kill()
    rig.backup()
    phone.saved(group, "retract", post=post["uri"])
    phone.kill()

    rig.restore()
    laptop.restart(*rig.servers())
    until(laptop.heard_of_loss, 20, "the laptop hears of the loss")
    time.sleep(2)
    reader = rig.home("reader")
    shown = until(lambda: reader.shown(group, post["uri"])["text"], 12)
    saved = until(lambda: unblob(reader.api("get-attachment", post=post["uri"], file=0, group=group)["bytes"]) == file, 3)
    finding(not (shown or saved), f"a stranger {'reads' if shown else 'cannot read'} the retracted post, and {'gets' if saved else 'cannot get'} its file")
