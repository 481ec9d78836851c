"""The host is out of reach. A moderator bans Eve on the laptop, and then writes to the private channel on the paired phone. The two sync, so the phone's outbox lists the ban and the post behind it.
The phone reconnects, and delivers both. The post is saved first, and Eve, who follows the channel, is fed it. With FAIL=1 the ban is rejected too, and the post stays for her to read.

Promise: C54; docs/protocol/order.md (a member's edits are decided in the order of writing, also "the pending edits of a paired device that this one holds"); docs/protocol/private-channels.md#guards
("Name the edits of this table"). X54 excuses a device that has not heard of the ban. A third case of private-post-passes-failed-ban. It is a race between the two logs: 9 of 9 here, and 3 of 6 on 0.3.0.
Cause: the personal server never names a guard for a private log, though version 8 of the rules takes them. It only checks as a text is written (writes/premises.rs). Guards and order go by (log, author)
(outbox/guarding.rs `add_guards`, hearth-client outbox/order), so a ban that arrives from a paired device after that check neither holds nor guards the text. The host adds only a ban that has already failed.

CONTROL=1 posts to the group's own channel instead.
"""
from staff_room import *

with Rig(nodes=1, shards=1) as rig:
    rig.init()
    ann, laptop, eve = rig.home("ann"), rig.home("laptop"), someone()
    group, log = open_staff_room(rig, ann, [laptop], [eve], public=False)
    make_moderator(ann, group, laptop)
    phone, channel = laptop.pair(rig.home("phone")), "general" if os.environ.get("CONTROL") else "back"
    until(lambda: not phone.read(group, channel)["stale"], 60, "the phone has the channel")
    eves = Following(rig.servers()[0], unbase32(group) if channel == "general" else log, device=eve)
    assert phone.post(group, "hello", channel=channel)["status"] == "saved"
    until(lambda: eves.has("hello"), 20, "Eve follows the channel")

    phone.kill(), laptop.restart()
    ban = laptop.write(group, "ban", member=eve.author, on=True)
    laptop.kill(), phone.restart()
    post = phone.post(group, secret := mark(), wait=0, channel=channel)
    laptop.restart()
    until(lambda: len(phone.pending()) == len(laptop.pending()) == 2, 40, "both devices hold both edits")
    if os.environ.get("FAIL"):
        ann.saved(group, "change_role", role="mods", permissions=["hide"])
    laptop.kill(), phone.restart(*rig.servers())
    ban, post = phone.state(ban, 30)["status"], phone.state(post, 30)["status"]
    is_read = bool(until(lambda: eves.has(secret), 5))
    finding(not is_read, f"the phone held the ban and the post behind it; the ban is {ban}, the post is {post}, and Eve {'was fed' if is_read else 'never got'} it")
