"""Node 1 has 200 MiB free and still serves clients. The operator drains other nodes, so that some shards leave all the nodes that node 1 knows them on.
Members then post through node 1. Every saved post's text must be on the host. CONTROL=1: node 1 has room. REPLICAS=3 passes, but prints texts with one copy of three.
It needs root, for a tmpfs in its own mount namespace."""
import os, sys
if not os.environ.get("OWN_NS"):
    os.environ["OWN_NS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])
from rig import *
from wire import *
sh = lambda line: subprocess.run(["sh", "-ec", line], check=True)
CONTROL = os.environ.get("CONTROL")
R = int(os.environ.get("REPLICAS", 1))
DRAINED = [int(n) for n in os.environ.get("DRAIN", "2" if R == 1 else "1,2,3").split(",")]
with Rig(3 if R == 1 else 6, 8) as rig:
    rig.nodes = [rig.node(n + 1) for n in range(rig.size)]
    rig.run("cluster", "init", f"--dir={rig.base}", "--shards=8", f"--replicas={R}", *(n.spec for n in rig.nodes))
    data, asked = rig.nodes[0].dir / "data", rig.nodes[-1]
    sh(f"mv {data} {rig.dir}/plan; mkdir {data}; mount -t tmpfs -o size=2G,mode=700 none {data}; cp -a {rig.dir}/plan/. {data}")
    try:
        rig.boot()
        ann, client = someone(), Client(asked.address)
        groups = [client.found(ann, f"g{n}") for n in range(8)]
        where = lambda group: request(asked.admin, "GET", "/groups/" + base32(group))["replicas"]
        if R == 1:
            rig.op("drain", 1, node=asked)
        until(lambda: request(asked.admin, "GET", "/cluster")["atRest"], 60, "rest")
        before = [where(g) for g, _ in groups]
        if not CONTROL:
            sh(f"mount -o remount,size=200M {data}")
        time.sleep(3)
        for number in DRAINED:
            began = now()
            rig.op("drain", number, node=asked, timeout=80)
            print("drained", number, round(now() - began), flush=True)
        time.sleep(3)
        lost = 0
        for (group, (channel,)), was in zip(groups, before):
            try:
                Client(rig.nodes[0].address).post(ann, group, channel, [text := mark()])
            except (AssertionError, OSError) as error:
                print(was, where(group), "not saved", str(error)[:100], flush=True)
                continue
            time.sleep(3)
            status = Client(asked.address).call("getPosts", group=group, channel=0)[1]["posts"][-1]["status"]
            print(was, "->", where(group), status, rig.on_disk(text), flush=True)
            lost += status != "available"
        finding(not lost, f"{lost} of 8 posts were saved through node 1, but their texts are unavailable")
    finally:
        sh(f"umount -l {data}")
