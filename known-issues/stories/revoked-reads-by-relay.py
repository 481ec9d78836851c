"""Ann's phone follows a private group through a relay. She revokes it in another group, and the host refuses it. Its feed must stop, as one at a node does.
CONTROL=1: it follows at a node."""
from rig import *
from wire import Client, someone
with Rig() as rig:
    rig.init()
    node, relay = rig.nodes[0].address, rig.relay().address
    time.sleep(1)
    writer, ann, bob = Client(node), someone(), someone()
    phone = ann.granting(os.urandom(32))
    first, _ = writer.found(ann, "First")
    other, (channel,) = writer.found(bob, "Other", public=False)
    writer.saved(phone, other, [{"join": {}}])
    def follow():
        reader = Client(node if os.environ.get("CONTROL") else relay)
        reader.send("follow", {"group": other, "after": seq, "bodies": True, "pass": reader.pass_of(phone)})
        return reader
    def is_fed(reader):
        writer.post(bob, other, channel, [text := mark()])
        with contextlib.suppress(OSError):
            while (got := reader.next(8))[0] != "ended":
                if text in str(got):
                    return True
        return False
    seq = writer.seq
    reader = follow()
    assert is_fed(reader)
    writer.saved(ann, first, [{"revokeKey": {"key": phone.key}}])
    fed = []
    for _ in range(10):
        time.sleep(7)
        if not (fed.append(is_fed(reader)) or fed[-1]):
            break
    print("a new connection is fed:", anew := is_fed(follow()))
    finding(not any(fed) and not anew, f"private posts sent to the revoked phone, one every 7 s after its revocation: {fed}")
