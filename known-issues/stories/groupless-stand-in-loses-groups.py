"""Three nodes, one replica, and a young cluster with one group, which is not on node 3. Node 3 starts once without its volume, on an empty folder, and the operator runs `recover`.
Members found groups. Then the volume is mounted again, and `recover` is run again, and succeeds.

No disk was lost, so every saved post should be there, or `recover` should name what is not. CONTROL=1: node 3 has a group too when its volume goes."""
from rig import *
from wire import *
with Rig(3, 64) as rig:
    rig.nodes = [rig.node(n + 1) for n in range(3)]
    rig.run("cluster", "init", f"--dir={rig.base}", "--replicas=1", *(n.spec for n in rig.nodes))
    rig.boot()
    ann, node, groups = someone(), rig.nodes[2], []
    def found(count):
        client = Client(rig.nodes[0].address)
        for n in range(count):
            group, (channel,) = client.found(ann, f"g{n}")
            client.post(ann, group, channel, [mark() for _ in range(5)])
            groups.append(group)
        time.sleep(6)
    def recover():
        try:
            print(rig.op("recover", "--accept-loss"))
        except Refused as error:
            print(error)
    found(3 if os.environ.get("CONTROL") else 1)
    node.kill(), os.rename(node.dir / "data", rig.dir / "real"), node.start(), time.sleep(4)
    print("status says that it awaits its own disk:", "awaits its own disk" in rig.op("status"))
    recover()
    found(6)
    node.kill(signal.SIGTERM), os.rename(node.dir / "data", rig.dir / "stand-in"), os.rename(rig.dir / "real", node.dir / "data"), node.start(), time.sleep(6)
    recover()
    rig.ready()
    client = Client(rig.nodes[0].address)
    replies = [client.call("getPosts", group=group, channel=0)[1] for group in groups]
    lost = [r.get("error") for r in replies if len(r.get("posts", [])) != 5]
    finding(not lost, f"{len(lost)} of {len(groups)} groups with saved posts are gone {lost}")
