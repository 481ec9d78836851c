"""Node 3 is cut off, and a public group turns private. Half a minute later, that node should give a stranger nothing of the group.
CONTROL=1 leaves the cluster whole."""
from net import *
from wire import Client, someone
with Rig(shards=1) as rig:
    net, ann = Net(rig), someone()
    client = Client(rig.nodes[0].address)
    group, _ = client.found(ann, "open")
    ask = lambda: Client(rig.nodes[2].address).call("getGroup", group=group)[1]
    version = until(lambda: ask().get("core"), 60, "node 3 has the group")["profileVersion"]["id"]
    os.environ.get("CONTROL") or net.between([1, 2], [3], None)
    client.saved(ann, group, [{"setProfile": {"replaces": version, "profile": {"name": "shut", "about": "", "public": False, "open": False}}}])
    time.sleep(30)
    is_served = "core" in ask()
    finding(not is_served, f"a stranger is {'given the group as it was' if is_served else 'refused'}")
