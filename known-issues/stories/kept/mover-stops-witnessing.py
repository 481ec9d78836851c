"""Olive owns a private group, and her server takes sign-ups. Wren signed up there, and moved to a server of her own by the manual's steps, so her key on Olive's
server is revoked. Bob retracts a post on his phone, the host is restored from a backup, and his phone is away. Olive's server must bring the retraction back,
or a newcomer would read the text once Bob's laptop returns.

Promise: docs/guarantees.md, "After a disaster". A server once asked for runs with the pass of its first active resident, by DID, even if that was refused.
So the mover's DID sorts first. CONTROL=1: Wren stays."""
from lodging import *

with Rig() as rig:
    rig.init()
    olive = house(rig, "olive")
    group = olive.found(public=False, open=False)
    olive.api("set-sign-ups", group=group, people=10)
    code = invite(olive, group)
    first = olive.me()["did"]
    wren = next(it for it in iter(lambda: Newcomer(olive, "Wren"), None) if it.did < first).sign_up(code)
    if not CONTROL:
        move_out(rig, wren, "wren").kill()
    laptop = rig.home("laptop")
    laptop.saved(code, "join")
    text = mark()
    post = laptop.post(group, text)
    phone = laptop.pair(rig.home("phone"))
    until(lambda: phone.shown(group, post["uri"]), 20, "the phone shows the post")
    laptop.kill()
    rig.backup()
    phone.saved(group, "retract", post=post["uri"])
    assert olive.shown(group, post["uri"])["status"] == "retracted"
    time.sleep(10)  # A witness takes about a second.
    phone.kill()

    rig.restore()
    until(lambda: (it := olive.api("show-group", group=group))["epoch"] > 1 and not it["stale"] and not it["seal"], 60, "the seal ends")
    until(lambda: olive.shown(group, post["uri"])["status"] == "retracted", 30)
    laptop.start()
    until(lambda: laptop.read(group)["epoch"] > 1, 30, "the laptop is back")
    dan = rig.home("dan")
    dan.saved(invite(olive, group), "join")  # The loss has ended the first invite.
    until(lambda: dan.shown(group, post["uri"])["status"] != "unavailable", 20)
    seen = dan.shown(group, post["uri"])
    finding(seen["status"] == "retracted", f"with the owner's server online, a newcomer sees the retracted post as {seen['status']}" + ", with its text" * (seen["text"] == text))
