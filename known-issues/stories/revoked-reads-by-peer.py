"""Ann's phone joined a private group that her laptop has not heard of, and has Bob as a peer. She revokes the phone, and the host shuts it out of that group.
Bob's server must not give it new posts. CONTROL=1: the laptop knows the group too."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    first, other, secret = ann.found(), bob.found(public=False, open=True), mark()
    if os.environ.get("CONTROL"):
        ann.join(other)
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(first)["stale"], 20, "the phone reads")
    device = phone.me()["device"]
    ann.kill()
    if not os.environ.get("CONTROL"):
        phone.join(other)
    phone.add_peer(bob), bob.add_peer(phone)
    time.sleep(2), phone.kill(), ann.start()
    assert {e["status"] for e in ann.cli("device", "revoke", device)["edits"]} == {"saved"}
    time.sleep(12)
    bob.post(other, secret)
    phone.restart()  # The thief gives it no address of the host.
    leaked = until(lambda: secret in [p["text"] for p in phone.read(other)["posts"]], 45)
    finding(not leaked, f"the revoked phone {'reads' if leaked else 'cannot read'} a private post made 12 s after its revocation")
