"""Cut off, Ann bans Carl, and Bob's server takes that to carry and is switched off. Ann delivers it herself, and then unbans Carl. The host is restored.
Bob is back first, and then Ann, who has both proofs. Carl must not be banned. CONTROL=1: Ann is back first."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob, carl = map(rig.home, ["ann", "bob", "carl"])
    group, member = ann.found(), carl.me()["did"]
    bob.join(group), carl.join(group), ann.add_peer(bob), carl.kill()
    ann.read(group), bob.read(group), time.sleep(2), rig.backup()
    for home in ann, bob:
        home.kill(signal.SIGTERM), home.restart()
    ban = ann.write(group, "ban", member=member, on=True)
    ann.cli("peer", "sync"), time.sleep(2), bob.kill(signal.SIGTERM), ann.restart(*rig.servers())
    assert ann.state(ban, 20)["status"] == "saved"
    unban = ann.saved(group, "ban", member=member, on=False)
    time.sleep(2), ann.kill(signal.SIGTERM), rig.restore()
    for home in (ann, bob) if os.environ.get("CONTROL") else (bob, ann):
        home.restart(*rig.servers()), time.sleep(8)
    until(lambda: "Nothing is sealed" in rig.op("seals"), 30, "the seal is gone")
    carl.start()
    joining = carl.write(group, "join", 20)
    finding(joining["reason"] != "banned", f"the unban is {ann.state(unban)['status']}, and Carl's joining is {joining['status']} ({joining['reason']})")
