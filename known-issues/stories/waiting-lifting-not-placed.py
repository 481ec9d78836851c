"""Bob posts after the last backup. Cut off, Ann's phone hides that post, hands that to her laptop, and is switched off. The laptop delivers it, and she shows the post again there.
The host is restored. Phone and laptop, which now cannot reach each other, are back before Bob, and the laptop sleeps until the phone has its verdict.
The post must be shown, as it was. CONTROL=1: Bob is back first. RACE=1: the laptop does not sleep, and it fails at times."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group = ann.found()
    bob.join(group)
    phone = ann.pair(rig.home("phone"))
    until(lambda: not phone.read(group)["stale"], 20, "a first read"), time.sleep(1), rig.backup()
    posts = [bob.post(group, f"post {n}")["uri"] for n in range(int(os.environ.get("POSTS", 1)))]
    until(lambda: phone.shown(group, posts[-1]), 20, "the phone shows it"), time.sleep(1)
    ann.kill(signal.SIGTERM), phone.kill(signal.SIGTERM), ann.restart(), phone.restart()
    hidings = [phone.write(group, "hide", post=it, on=True) for it in posts]
    until(lambda: phone.cli("peer", "sync") and ann.state(hidings[-1]), 20, "the laptop has it")
    phone.kill(signal.SIGTERM), ann.restart(*rig.servers())
    assert ann.state(hidings[-1], 20)["status"] == "saved"
    liftings = [ann.saved(group, "hide", post=it, on=False) for it in posts]
    time.sleep(2), ann.kill(signal.SIGTERM), bob.kill(signal.SIGTERM), rig.restore()
    for home in ann, phone, bob:
        home.command = [str(word).replace(":7801", ":7811") for word in home.command]  # They have left the shared network.
    for home in (bob, ann, phone)[not os.environ.get("CONTROL"):]:
        home.restart(*rig.servers()), time.sleep(3)
    if not os.environ.get("RACE"):
        ann.pause()
    bob.restart(*rig.servers())
    assert phone.state(hidings[-1], 60)["status"] == "saved"
    ann.resume()
    until(lambda: "Nothing is sealed" in rig.op("seals") and not ann.pending() and not phone.pending(), 60, "all is back"), time.sleep(3)
    shown = [bob.shown(group, it) for it in posts]
    hidden = sum(it["status"] == "hidden" for it in shown)
    finding(not hidden, f"{hidden} of {len(posts)} posts are hidden. The hiding is number {ann.state(hidings[0])['seq']}, the lifting is {ann.state(liftings[0])['status']} as {ann.state(liftings[0])['seq']}, and the post is {shown[0]['status']}")
