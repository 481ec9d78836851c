"""The operator rehearses the manual's restore on spare addresses, with its step `replace-key`, and deletes the trial. Later the real host is restored, and
its key is not replaced. Saved edits must come back as they were (O20). CONTROL=1: the rehearsal replaces no key. RECOVER=1: a recovery instead."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, bob = rig.home("ann"), rig.home("bob")
    group = ann.found()
    bob.join(group)
    rig.backup()
    spare = rig.node(1)
    rig.run("cluster", "restore", rig.dir / "host.backup", f"--host-key={rig.base}/authority/host.key", f"--dir={rig.dir}/trial", spare.spec)
    spare.dir = rig.dir / "trial/node-1"
    spare.command[1] = f"--config={spare.dir}/config.toml"
    spare.start(), until(lambda: request(spare.admin, "GET", "/ready"), 30, "the trial is ready")
    if not os.environ.get("CONTROL"):
        rig.op("replace-key", f"--authority={rig.dir}/trial/authority", node=spare)
    spare.kill(), shutil.rmtree(rig.dir / "trial")
    post = bob.post(group, mark())
    ann.saved(group, "close_channel", channel="general")
    time.sleep(2)
    if os.environ.get("RECOVER"):
        ann.kill()
        for node in rig.nodes[1:]: node.kill()
        for node in rig.nodes[1:]: shutil.rmtree(node.dir / "data"), node.start()
        time.sleep(3), until(lambda: rig.op("recover", "--accept-loss"), 60, "the recovery"), rig.ready()
        try:
            rig.op("unseal", group)
        except Refused as why:
            finding(False, f"the operator cannot end a seal: {why}")
        finding(True, "the operator ends the seal")
    rig.restore()
    until(lambda: ann.heard_of_loss() and bob.heard_of_loss(), 30, "both hear of the loss"), time.sleep(10)
    post = bob.state(post, 20)
    finding(post["status"] == "saved", f"Bob's saved post is now {post['status']} ({post['reason'] or post['why']})")
