"""C13, L18, L31: without a majority a write stays in the outbox (exit 4); `resend` needs the host only for a lost post.

A member with two devices cannot `resend` a rejected post while a node answers but has no majority: it exits 1 and queues nothing.
With one device, or with no node in reach at all, the copy is queued. Nothing is lost and the refusal is honest, so this is mild.
Cause: `check_log_for_copy` (hearth-home/src/writes/copies.rs) takes `trouble().is_none()` for "the host can answer", and fails on any problem of `own_post_with`.
The message also says "this server knows of no such group", of a group that the node holds. CONTROL=1 has one device.
"""
from lines import *

with Rig() as rig:
    rig.init()
    owner, ann = rig.home("owner"), rig.home("ann")
    group = owner.found()
    ann.join(group)
    if not os.environ.get("CONTROL"):
        ann.pair(rig.home("phone"))
    owner.saved(group, "limit_channel", channel="general", read_only=True)
    post = ann.post(group, "hello")
    assert post["status"] == "rejected"
    owner.saved(group, "limit_channel", channel="general", read_only=False)
    ann.read(group)
    rig.nodes[1].kill(), rig.nodes[2].kill()
    time.sleep(2)
    code, said = command(ann, "resend", post["id"])
    finding(code == 4, f"resend exits {code}: {said['message']}")
