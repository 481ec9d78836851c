"""Three nodes, one replica. Node 1 has 200 MiB free, so its groups take no writes. The operator drains it; the others have room. The drain must end
("A node that is low on disk can be drained", CHANGELOG.md). CONTROL=1: node 1 has room. It needs root, for a tmpfs in its own mount namespace."""
import os, sys
if not os.environ.get("OWN_NS"):
    os.environ["OWN_NS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])
from rig import *
from wire import *
sh = lambda line: subprocess.run(["sh", "-ec", line], check=True)
CONTROL = os.environ.get("CONTROL")
with Rig(3, 8) as rig:
    rig.nodes = [rig.node(n + 1) for n in range(3)]
    rig.run("cluster", "init", f"--dir={rig.base}", "--shards=8", "--replicas=1", *(n.spec for n in rig.nodes))
    data, asked = rig.nodes[0].dir / "data", rig.nodes[-1]
    sh(f"mv {data} {rig.dir}/plan; mkdir {data}; mount -t tmpfs -o size=2G,mode=700 none {data}; cp -a {rig.dir}/plan/. {data}")
    try:
        rig.boot()
        ann, client = someone(), Client(asked.address)
        for group, (channel,) in [client.found(ann, f"g{n}") for n in range(8)]:
            client.post(ann, group, channel, [mark()])
        if not CONTROL:
            sh(f"mount -o remount,size=200M {data}")
        time.sleep(3)
        try:
            rig.op("drain", 1, node=asked, timeout=90)
        except subprocess.TimeoutExpired:
            finding(False, "node 1 is not drained after 90 s. " + rig.op("status", node=asked).splitlines()[-1])
        finding(True, "node 1 is drained")
    finally:
        sh(f"umount -l {data}")
