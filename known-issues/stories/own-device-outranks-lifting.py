"""Cut off, Ann's phone makes a channel read-only, hands that to her laptop, and is switched off. The laptop delivers it, and she lifts the limit there. The host is restored.
The phone is back first, and then the laptop, which has both proofs. The channel must take posts, as it did. CONTROL=1: the laptop is back first."""
from rig import *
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
    time.sleep(2), ann.kill(signal.SIGTERM), rig.restore()
    for home in (ann, phone) if os.environ.get("CONTROL") else (phone, ann):
        home.restart(*rig.servers()), time.sleep(8)
    until(lambda: "Nothing is sealed" in rig.op("seals"), 30, "the seal is gone")
    is_limited = ann.cli("group", "show", group)["channels"][0]["read_only"]
    finding(not is_limited, f"the limit is number {ann.state(limit)['seq']}, the lifting is {ann.state(lifting)['status']} as {ann.state(lifting)['seq']}, and read_only is {is_limited}")
