"""Ann revokes her stolen phone, and the backup holds that. The host is restored and everyone returns. The phone must still be out of every group.
CONTROL=1: no restore."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    first, other, secret = ann.found(), bob.found(public=False, open=True), mark()
    bob.post(other, secret)
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(first)["stale"], 20, "the phone reads")
    device = phone.me()["device"]
    phone.kill()
    assert ann.cli("device", "revoke", device)["edits"][0]["status"] == "saved"
    time.sleep(1), rig.backup()
    if not os.environ.get("CONTROL"):
        rig.restore()
        until(lambda: ann.heard_of_loss() and bob.heard_of_loss(), 30, "both hear")
        ann.post(first, mark()), bob.post(other, mark())
        until(lambda: "Nothing is sealed" in rig.op("seals"), 30, "the seals go")
    phone.start(), time.sleep(3)
    did = {}
    for name, words in dict(join=["join", other], post=["post", other, "general", "I am Ann"], found=["group", "create", "By the thief"]).items():
        said = phone.cli(*words, "--wait", "10")
        did[name] = said.get("status") == "saved"
        print(name, said.get("status"), said.get("reason") or said.get("error") or "")
    did["read"] = bool(until(lambda: secret in [p["text"] for p in phone.read(other)["posts"]], 8))
    finding(not any(did.values()), f"as Ann, the revoked phone can: {[k for k in did if did[k]] or 'do nothing'}")
