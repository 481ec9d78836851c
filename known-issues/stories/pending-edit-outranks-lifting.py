"""Cut off, Ann's phone bans Bob, hands that to her laptop, and is switched off. The laptop delivers it, she unbans him there, and he joins again. The host is restored.
The phone is back first, and then the laptop, which has both proofs, and Bob. He must be a member, as he was. CONTROL=1: the phone is back last."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group, him = ann.found(), bob.me()["did"]
    bob.join(group)
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(group)["stale"], 20, "a first read"), time.sleep(1), rig.backup()
    ann.kill(signal.SIGTERM), phone.kill(signal.SIGTERM), ann.restart(), phone.restart()
    ban = phone.write(group, "ban", member=him, on=True)
    until(lambda: phone.cli("peer", "sync") and ann.state(ban), 20, "the laptop has it")
    phone.kill(signal.SIGTERM), ann.restart(*rig.servers())
    assert ann.state(ban, 20)["status"] == "saved"
    unban = ann.saved(group, "ban", member=him, on=False)
    bob.join(group)
    time.sleep(2), ann.kill(signal.SIGTERM), bob.kill(signal.SIGTERM), rig.restore()
    for home in (ann, bob, phone) if os.environ.get("CONTROL") else (phone, ann, bob):
        home.restart(*rig.servers()), time.sleep(5)
    until(lambda: "Nothing is sealed" in rig.op("seals"), 30, "the seal is gone")
    new = bob.post(group, "hello", wait=10)
    finding(new["status"] == "saved", f"the ban is number {ann.state(ban)['seq']}, the unban is {ann.state(unban)['status']} as {ann.state(unban)['seq']}, and Bob's new post is {new['reason'] or new['status']}")
