"""The operator rehearses a restore on a spare address. Bob's server follows his group there, and then returns to the real host.
The group must go on there. CONTROL=1: Bob keeps away from the trial."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group = ann.found()
    bob.join(group), rig.backup()
    real, rig.base = rig.base, rig.dir / "trial"
    trial = rig.node(1)
    rig.run("cluster", "restore", rig.dir / "host.backup", f"--host-key={real}/authority/host.key", f"--dir={rig.base}", trial.spec)
    trial.start()
    if not os.environ.get("CONTROL"):
        bob.restart(trial.address)
        until(lambda: bob.heard_of_loss() and not bob.read(group)["stale"], 30, "Bob reads on the trial")
        rig.op("unseal", "--all", node=trial)
        assert bob.post(group, "on the trial")["status"] == "saved"
        time.sleep(2)
    bob.kill(signal.SIGTERM), trial.kill(), bob.restart(*rig.servers()), time.sleep(10)
    post = ann.post(group, "business as usual", wait=20)
    finding(post["status"] == "saved", f"Ann's post to the real host is {post['status']}")
