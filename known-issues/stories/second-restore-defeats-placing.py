"""Cut off, Ann's phone makes a channel read-only, and hands that to her laptop, which delivers it. She lifts it there. The host is restored, and the phone is back. The same backup is
restored again, and only then is the laptop back, with both proofs. The channel must take posts. CONTROL=1: one restore."""
from rig import *
CONTROL = bool(os.environ.get("CONTROL"))
with Rig(nodes=1) as rig:
    rig.init()
    ann = rig.home("ann")
    group = ann.found()
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(group)["stale"], 20, "a first read"), time.sleep(1), rig.backup()
    ann.kill(signal.SIGTERM), phone.kill(signal.SIGTERM), ann.restart(), phone.restart()
    limit = phone.write(group, "limit_channel", channel="general", read_only=True)
    until(lambda: phone.cli("peer", "sync") and ann.state(limit), 20, "the laptop has it")
    phone.kill(signal.SIGTERM), ann.restart(*rig.servers())
    assert ann.state(limit, 20)["status"] == "saved"
    lifting = ann.saved(group, "limit_channel", channel="general", read_only=False)
    setting = lambda: ann.cli("group", "show", group)["channels"][0]["read_only"]
    time.sleep(4)
    was = setting()
    ann.kill(signal.SIGTERM), rig.restore(), phone.restart(*rig.servers())
    assert phone.state(limit, 20)["status"] == "saved"
    time.sleep(3)
    if not CONTROL:
        rig.restore(), time.sleep(8)
    ann.restart(*rig.servers()), time.sleep(4)
    until(lambda: "Nothing is sealed" in rig.op("seals") and not ann.pending(), 30, "all is back"), time.sleep(2)
    finding(setting() == was, f"the limit is number {ann.state(limit)['seq']}, the lifting is {ann.state(lifting)['status']} as {ann.state(lifting)['seq']}, and the setting was {was} and is {setting()}")
