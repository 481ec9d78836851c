"""A host has five nodes, and its operator has run `cluster policy --replicas 5`. It is backed up, lost, and restored onto five nodes by the steps of docs/backups.md. Those say to name
the certificate and the founders again, and nothing of the policy. The restored host keeps three replicas, and the command does not say so. Two nodes then fail, and groups stop.

Promise: C19 ("any 2 at 5. That many replicas may lose everything at once with no loss"); O17 (a restore loses "only later edits and the texts").
Cause: crates/hearth-replica/src/catalog/heritage.rs, `Heritage`, has no policy, so crates/hearth-server/src/ops/backup/restore.rs takes the default of `Layout::new`.

A restore that refuses, or prints a word about replicas, passes. CONTROL=1 leaves out the loss and the restore.
"""
from rig import *

with Rig(nodes=5, shards=10) as rig:
    ann = rig.init().home("ann")
    groups = [ann.found() for _ in range(10)]
    rig.op("policy", "--replicas", 5)
    rests = lambda: until(lambda: "All shards are in place" in rig.op("status"), 90, "the shards are in place")
    time.sleep(2), rests()
    if not os.environ.get("CONTROL"):
        rig.backup()
        for node in rig.nodes:
            node.kill()
        old, rig.base = rig.base, rig.dir / "c1"
        for node in rig.nodes:
            rig.place(node, node.number)
        done = subprocess.run([HEARTH, "cluster", "restore", rig.dir / "host.backup", "--real", f"--host-key={old}/authority/host.key", f"--dir={rig.base}",
                               *(n.spec for n in rig.nodes)], capture_output=True, text=True)
        if "replica" in done.stdout + done.stderr:
            finding(True, "the restore speaks of the replicas")
        assert not done.returncode, done.stderr
        rig.boot(), rests()
        until(lambda: "Nothing is sealed" in rig.op("seals"), 60, "the seals end")
    wanted = request(rig.nodes[0].admin, "GET", "/cluster")["policy"]["replicas"]
    for node in rig.nodes[3:]:
        node.kill()
    posts = [ann.post(group, "hello", wait=0) for group in groups]
    until(lambda: not ann.pending(), 20)
    stopped = sum(ann.state(it)["status"] != "saved" for it in posts)
    finding(wanted == 5 and not stopped, f"the host keeps {wanted} replicas, and with two of five nodes down {stopped} of 10 groups take no posts")
