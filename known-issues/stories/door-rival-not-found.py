"""Cut off, Ann's phone asks for approval and limits joins to 1 a minute, in one edit, and hands that to her laptop. The laptop delivers it, and she raises the limit to 100 there.
The host is restored. The phone is back first, then the laptop with both proofs. The limit must be 100. CONTROL=1: the phone's edit sets only the limit."""
from rig import *
CONTROL = bool(os.environ.get("CONTROL"))
with Rig(nodes=1) as rig:
    rig.init()
    ann = rig.home("ann")
    group = ann.found()
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(group)["stale"], 20, "a first read"), time.sleep(1), rig.backup()
    ann.kill(signal.SIGTERM), phone.kill(signal.SIGTERM), ann.restart(), phone.restart()
    limit = phone.write(group, "set_door", joins_per_minute=1, approval=None if CONTROL else True)
    until(lambda: phone.cli("peer", "sync") and ann.state(limit), 20, "the laptop has it")
    phone.kill(signal.SIGTERM), ann.restart(*rig.servers())
    assert ann.state(limit, 20)["status"] == "saved"
    lifting = ann.saved(group, "set_door", joins_per_minute=100)
    setting = lambda: ann.cli("group", "show", group)["joins_per_minute"]
    time.sleep(4)
    was = setting()
    ann.kill(signal.SIGTERM), rig.restore(), phone.restart(*rig.servers())
    assert phone.state(limit, 20)["status"] == "saved"
    time.sleep(3)
    ann.restart(*rig.servers()), time.sleep(4)
    until(lambda: "Nothing is sealed" in rig.op("seals") and not ann.pending(), 30, "all is back"), time.sleep(2)
    finding(setting() == was, f"the limit is number {ann.state(limit)['seq']}, the lifting is {ann.state(lifting)['status']} as {ann.state(lifting)['seq']}, and the setting was {was} and is {setting()}")
