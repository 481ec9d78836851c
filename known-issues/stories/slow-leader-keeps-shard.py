"""A shard's leader is 4 s away from both other nodes, each way. They are 0.6 s from each other, and so could save edits if one of them led.
CONTROL=1: the line between those two is quick."""
from net import *
from wire import Client, content, edit, someone
with Rig(shards=1) as rig:
    net, me = Net(rig), someone()
    group, (channel,) = Client(rig.servers()[0]).found(me, "slow")
    leader = request(rig.nodes[0].admin, "GET", "/status")["shards"][0]["leader"]
    first, second = (node for node in rig.nodes if node.number != leader)
    net.between([first.number], [second.number], 0 if os.environ.get("CONTROL") else 0.6)
    # A sudden change would look like silence.
    for step in range(1, 41):
        net.between([leader], [first.number, second.number], step / 10)
        time.sleep(0.25)
    def saves() -> bool:
        with contextlib.suppress(OSError):
            link, post = Client(first.address), edit({"post": {"channel": channel, "content": content(os.urandom(9))}})
            link.send("submit", {"runs": [{"token": 1, "run": me.seal(group, [post]), "bodies": []}]})
            return "saved" in link.wait("answers")["runs"][0]["outcome"].get("answers", [{}])[0]
        return False
    goes_on = until(saves, 20)
    finding(bool(goes_on), f"the shard {'saves' if goes_on else 'saves nothing'}")
