"""Ann revoked her stolen phone under the last release. The host is upgraded, and she even repeats `device revoke`. The phone must be out of every group.
CONTROL=1: the revocation is made after the upgrade. OLD names the last release."""
import rig as lib
from rig import *
new, old, control = lib.HEARTH, released("56c5a26"), os.environ.get("CONTROL")
with Rig() as rig:
    lib.HEARTH = old
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    first, other, secret = ann.found(), bob.found(public=False, open=True), mark()
    bob.post(other, secret)
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(first)["stale"], 20, "the phone reads")
    device = phone.me()["device"]
    phone.kill()
    if not control:
        assert ann.cli("device", "revoke", device)["edits"][0]["status"] == "saved"
    time.sleep(1)
    for node in rig.nodes:
        node.kill(signal.SIGTERM)
    lib.HEARTH = new
    rig.boot()
    for home in ann, bob:
        home.kill(signal.SIGTERM), home.start()
    time.sleep(3)
    print("device revoke:", ann.cli("device", "revoke", device))
    phone.start(), time.sleep(3)
    did = {}
    for name, words in dict(join=["join", other], post=["post", other, "general", "I am Ann"], found=["group", "create", "By the thief"]).items():
        said = phone.cli(*words, "--wait", "10")
        did[name] = said.get("status") == "saved"
        print(name, said.get("status"), said.get("reason") or said.get("error") or "")
    did["read"] = bool(until(lambda: secret in [p["text"] for p in phone.read(other)["posts"]], 8))
    finding(not any(did.values()), f"as Ann, the revoked phone can: {[k for k in did if did[k]] or 'do nothing'}")
