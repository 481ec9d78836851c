"""Mo's ban of Eve, made on his laptop, is rejected. His phone is offline and has not heard. It queues a post, which a carrier delivers, and the host rejects it.
The phone, which still lists that post as pending, queues a second behind it. That one is saved, and Eve reads it in the private group.

Promise: docs/protocol/order.md#guards (the first text "is guarded, and so is all that was queued with it"). CONTROL=1 has no carrier.
Cause: `note_text` (hearth-core/src/rules/unheard.rs) counts a device as told from the moment of the verdict, though the verdict may not reach it. The second
text's `after` names the first, which shows that the device had not heard, but only its date is looked at.
"""
from rig import *

control = os.environ.get("CONTROL")
with Rig() as rig:
    rig.init()
    owner, laptop, phone, cy, eve = map(rig.home, ("owner", "laptop", "phone", "cy", "eve"))
    group = owner.found(public=False)
    for home in laptop, cy, eve:
        home.join(group)
    laptop.pair(phone)
    until(lambda: not phone.read(group)["stale"], 20, "the phone reads")
    phone.add_peer(cy), phone.api("sync-peers")
    phone.kill(), cy.kill()
    assert laptop.write(group, "ban", 30, member=eve.me()["did"], on=True)["reason"] == "not_permitted"
    laptop.kill()
    phone.restart()
    first = phone.post(group, "one", wait=0)
    if not control:
        cy.restart()
        until(lambda: phone.api("sync-peers") and cy.api("list-peers")["carrying"], 30, "Cy carries it")
        phone.kill(), cy.restart(*rig.servers())
        until(lambda: not cy.read(group)["stale"], 30, "Cy is online")
        time.sleep(4)
        cy.kill(), phone.restart()
    assert phone.state(first)["status"] == "pending"
    second = phone.post(group, "two", wait=0)
    phone.restart(*rig.servers())
    verdicts = [it.get("reason") or it["status"] for it in (phone.state(first, 30), phone.state(second, 30))]
    read = until(lambda: [it["text"] for it in eve.read(group)["posts"]], 3)
    finding(not read, f"the two posts that were queued together got {verdicts}, and Eve reads {read}")
