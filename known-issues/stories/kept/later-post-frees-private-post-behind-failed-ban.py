"""A moderator's ban of Eve fails on the laptop. On the phone, offline and unaware, they write about her in the private channel, where slow mode still holds an earlier post of theirs. The phone then syncs with the laptop, and they say something harmless in #general.
When the phone reconnects, the harmless post is saved first (any delay of the private one will do). The host then takes the phone to have known of the failure all along, and saves the private post. Eve reads it. Without the harmless post it is rejected.

Promise: C54; docs/protocol/private-channels.md#guards ("A text that was saved in another log does not show that its device knows of a failure. So the first text of each other device is guarded in each log").
The host had seen the ban fail, so X54 does not excuse it.
Cause: core/src/rules/unheard.rs, `Failure::in_private_log`, copies the group's `told` for a device whose text there named the failure, which dates its knowledge from the failure itself. In one log that is safe, since
the device's earlier texts come first and carry the guard. A private log's do neither (home: outbox/guarding.rs goes by log and author).

CONTROL=1 leaves out the harmless post.
"""
from staff_room import *

with Rig(nodes=1, shards=1) as rig:
    rig.init()
    ann, laptop, eve = rig.home("ann"), rig.home("laptop"), someone()
    group, log = open_staff_room(rig, ann, [laptop], [eve], public=False)
    phone = laptop.pair(rig.home("phone"))
    until(lambda: not phone.read(group, "back")["stale"], 60, "the phone has the channel")
    ann.saved(group, "limit_channel", channel="back", slow_seconds=20)
    assert phone.post(group, "hello", channel="back")["status"] == "saved"

    phone.post(group, "one more thing", wait=0, channel="back")
    phone.kill()
    ban = laptop.write(group, "ban", 30, member=eve.author, on=True)
    assert ban["status"] == "rejected", "set-up: the ban fails"
    laptop.kill(), phone.restart()
    post = phone.post(group, secret := mark(), wait=0, channel="back")
    laptop.restart()
    until(lambda: any(it["id"] == ban["id"] for it in phone.api("list-outbox")["edits"]), 40, "the phone hears of the ban")
    laptop.kill()
    if not os.environ.get("CONTROL"):
        phone.post(group, "see you on Friday", wait=0)
    phone.restart(*rig.servers())
    post, read = phone.state(post, 70)["status"], reads(rig, eve, log, secret)
    finding(not read, f"the private post behind the ban that the host had rejected was {post}" + ", and the member whom it would have shut out read it" * read)
