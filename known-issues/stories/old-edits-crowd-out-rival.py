"""Before the backup, Ann has locked or unlocked a channel 8 times. Cut off, her phone makes it slow, and hands that to her laptop, which delivers it. There she lifts both limits in one edit.
The host is restored. The phone is back first, then the laptop with both proofs. The channel must not be slow. CONTROL=1: 6 old edits."""
from rig import *
CONTROL = bool(os.environ.get("CONTROL"))
with Rig(nodes=1) as rig:
    rig.init()
    ann = rig.home("ann")
    group = ann.found()
    for n in range(6 if CONTROL else 8):
        ann.saved(group, "limit_channel", channel="general", read_only=n % 2 == 0)
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(group)["stale"], 20, "a first read"), time.sleep(1), rig.backup()
    ann.kill(signal.SIGTERM), phone.kill(signal.SIGTERM), ann.restart(), phone.restart()
    limit = phone.write(group, "limit_channel", channel="general", slow_seconds=600)
    until(lambda: phone.cli("peer", "sync") and ann.state(limit), 20, "the laptop has it")
    phone.kill(signal.SIGTERM), ann.restart(*rig.servers())
    assert ann.state(limit, 20)["status"] == "saved"
    lifting = ann.saved(group, "limit_channel", channel="general", read_only=False, slow_seconds=0)
    setting = lambda: ann.cli("group", "show", group)["channels"][0]["slow_seconds"]
    time.sleep(4)
    was = setting()
    ann.kill(signal.SIGTERM), rig.restore(), phone.restart(*rig.servers())
    assert phone.state(limit, 20)["status"] == "saved"
    time.sleep(3)
    ann.restart(*rig.servers()), time.sleep(4)
    until(lambda: "Nothing is sealed" in rig.op("seals") and not ann.pending(), 30, "all is back"), time.sleep(2)
    finding(setting() == was, f"the limit is number {ann.state(limit)['seq']}, the lifting is {ann.state(lifting)['status']} as {ann.state(lifting)['seq']}, and the setting was {was} and is {setting()}")
