"""The one broken link among six nodes ends at the catalog's leader. All nodes run, and every group saves edits, but the drain of a third, sound node never ends.

Cause: the census (hearth-server/src/ops/cluster/census.rs) asks each node only over that leader's own link. So the far node seems away, the shards that it
leads seem to have no leader, and none of them is moved.
CONTROL=1 kills the far node instead, which is the greater fault."""
from rig import *
from net import Net

overview = lambda node: request(node.admin, "GET", "/cluster")
shards = lambda node: request(node.admin, "GET", "/status")["shards"]

with Rig(6, shards=12) as rig:
    net = Net(rig)
    until(lambda: overview(rig.nodes[0])["atRest"], 90, "the cluster is at rest")
    placed = shards(rig.nodes[0])
    steward = rig.nodes[next(s["replicas"][0] for s in placed if s["shard"] == "catalog") - 1]
    shard = next(s for s in placed if steward.number not in s["replicas"])
    far, third = (rig.nodes[n - 1] for n in shard["replicas"][:2])
    far.kill() if os.environ.get("CONTROL") else net.between([steward.number], [far.number], None)
    until(lambda: rig.op("policy", "--replace-after=5s", node=steward) is not None, 60, "the policy is set")
    time.sleep(14)
    until(lambda: rig.op("drain", third.number, "--no-wait", node=steward) is not None, 60, "the drain begins")
    held = lambda: [s["shard"] for s in shards(steward) if third.number in s["replicas"]]
    until(lambda: not held(), 50)
    finding(not held(), f"after 50 s the drained node still has the shards {held()}")
