"""Cut off, Ann's phone makes a channel read-only, and hands that to her laptop, which delivers it. She lifts it there. The host is restored, and the phone is back.
The laptop syncs with the phone before it reaches the host, so the phone brings the lifting back. The channel must take posts. CONTROL=1: the phone is off by then."""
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
    ann.saved(group, "limit_channel", channel="general", read_only=False), time.sleep(4)
    ann.kill(signal.SIGTERM), rig.restore(), phone.restart(*rig.servers())
    assert phone.state(limit, 20)["status"] == "saved"
    os.environ.get("CONTROL") and phone.kill(signal.SIGTERM)
    ann.restart(), ann.cli("peer", "sync"), time.sleep(8), ann.restart(*rig.servers())
    until(lambda: "Nothing is sealed" in rig.op("seals") and not ann.pending(), 30, "all is back"), time.sleep(2)
    is_limited = ann.cli("group", "show", group)["channels"][0]["read_only"]
    finding(not is_limited, f"read_only is {is_limited}")
