"""A phone follows a private group. Its key is revoked in another group, and that is acknowledged. Five seconds later the private group saves, in one run, 20 posts and the same revocation.

The phone's feed must stop "before the next entry" (docs/protocol/reading.md#private-groups). CONTROL=1 leaves the second revocation out.
"""
from rig import *
from wire import *
with Rig() as rig:
    rig.init()
    ann, client = someone(), Client(rig.servers()[0])
    phone = ann.granting(os.urandom(32))
    (other, _), (group, (channel,)) = client.found(ann, "other"), client.found(ann, "private", public=False)
    head, feed = client.seq, Client(rig.servers()[1])
    feed.send("follow", {"group": group, "after": 0, "bodies": True, "pass": feed.pass_of(phone)})
    feed.wait("frame"), time.sleep(1)
    revocation = {"revokeKey": {"key": phone.key}}
    client.saved(ann, other, [revocation]), time.sleep(5)
    bodies = [text_body(mark()) for _ in range(20)]
    client.saved(ann, group, [{"post": {"channel": channel, "content": content(b)}} for b in bodies] + [revocation] * (not os.environ.get("CONTROL")), bodies)
    got, texts = [], 0
    while (message := feed.next(15))[0] != "ended":
        for section in message[1]["sections"] if message[0] == "frame" else []:
            got += [seq for e in decode(section["entries"]) if head < (seq := decode(e)[0]) <= head + 20]
            texts += len(decode(section["bodies"])) if section.get("bodies") else 0
    finding(not got, f"the phone got {len(got)} entries, and {texts} texts, of 20 private posts that were made 5 s after its revocation was acknowledged")
