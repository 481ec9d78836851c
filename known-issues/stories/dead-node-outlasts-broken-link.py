"""Five nodes. Node 4 is drained, and runs. Node 5 dies for good, so no node has a link to it, and its shards go to the others.
One link is broken, between node 4 and the catalog's leader. Every shard has a leader and all its replicas. The operator runs `remove 5` (or VERB=drain).

It must end (docs/cluster.md#shrink: "Drains it, dead or alive"; a node is away "when no other has a link to it"). CONTROL=1 breaks no link."""
from rig import *
from net import *
with Rig(5, 4) as rig:
    net, verb = Net(rig), os.environ.get("VERB", "remove")
    def get(node, path):
        return request(node.admin, "GET", path, headers={"authorization": "Bearer " + (node.dir / "credentials/admin.token").read_text().strip()})
    first = rig.nodes[0]
    until(lambda: get(first, "/cluster")["atRest"], 60, "rest")
    rig.op("drain", 4), rig.op("policy", "--replace-after=5s"), rig.nodes[4].kill()
    until(lambda: (it := get(first, "/cluster"))["atRest"] and not it["nodes"][4]["shards"], 90, "the dead node's shards have left")
    rig.op("policy", "--replace-after=10m")
    steward = rig.nodes[next(s["leader"] for s in get(first, "/status")["shards"] if s["shard"] == "catalog") - 1]
    if not os.environ.get("CONTROL"):
        net.between([steward.number], [4], None)
    time.sleep(12)
    try:
        done = rig.op(verb, 5, node=steward, timeout=40)
    except subprocess.TimeoutExpired:
        done = print(rig.op("status", node=steward))
        net.delay.clear(), rig.op(verb, 5, node=steward), print("It ends once the link is mended.")
    finding(done, f"`{verb} 5` {'ended' if done else 'had not ended after 40 s'}")
