"""Three nodes with one replica. One node's disk is lost, it starts on an empty folder, and the operator gives its shards up, as docs/operations.md says.
"The rest of the host" must then go on: a new node must get shards, and `remove` of a sound node must end. CONTROL=1 loses no disk."""
from rig import *
from wire import Client, someone

with Rig(nodes=3, shards=6) as rig:
    rig.init()
    rig.op("policy", "--replicas", 1), time.sleep(3)
    until(lambda: request(rig.nodes[0].admin, "GET", "/cluster")["atRest"], 60, "at rest")
    client, me = Client(rig.nodes[0].address), someone()
    [client.found(me, f"g{n}") for n in range(6)]
    placed = lambda node: {s["shard"]: s["replicas"][0] for s in request(node.admin, "GET", "/status")["shards"]}
    at = placed(rig.nodes[0])
    keeper = rig.nodes[at["catalog"] - 1]
    victim, sound = [n for n in rig.nodes if n is not keeper]
    if not os.environ.get("CONTROL"):
        victim.kill(), shutil.rmtree(victim.dir / "data"), victim.start(), time.sleep(5)
        until(lambda: rig.op("give-up", ",".join(s for s in at if at[s] == victim.number), node=keeper), 20, "the shards are given up")
        rig.ready()
    token, new = rig.op("token", f"--authority={rig.base}/authority", node=keeper).split()[-1], rig.node(4)
    rig.run("cluster", "join", f"--token={token}", f"--dir={new.dir}", new.spec), new.start()
    filled = bool(until(lambda: 4 in placed(keeper).values(), 25))
    try:
        rig.op("remove", sound.number, node=keeper, timeout=75)
        ended = True
    except subprocess.TimeoutExpired:
        ended = False
    print(rig.op("status", node=keeper))
    finding(ended and filled, f"`remove` of the sound node {sound.number} {'ended' if ended else 'had not ended after 75 s, and the node still runs as a member'}; the new node got a shard by evening out: {filled}")
