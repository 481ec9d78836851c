"""Six nodes are split. On one side Ann revokes her phone, and that is saved. Another group of hers has its majority on the other side.
The phone should save no post there. No system can ensure that: see docs/guarantees.md. CONTROL=1 leaves the cluster whole."""
from net import *
from wire import *
with Rig(6, 12) as rig:
    net, ann = Net(rig), someone()
    token = (rig.nodes[0].dir / "credentials/admin.token").read_text().strip()
    look = lambda path: request(rig.nodes[0].admin, "GET", path, headers={"authorization": "Bearer " + token})
    until(lambda: look("/cluster")["atRest"], 60, "rest")
    replicas = {it["shard"]: set(it["replicas"]) for it in look("/status")["shards"]}
    client, near = Client(rig.servers()[0]), replicas["catalog"]
    far = set(range(1, 7)) - near
    groups = (client.found(ann, f"g{n}") for n in range(40))
    is_far = lambda group: len(far & replicas[str(look(f"/groups/{base32(group)}")["shard"])]) > 1
    group, (channel,) = next(it for it in groups if is_far(it[0]))
    other, _ = next(it for it in groups if not is_far(it[0]))
    phone = ann.granting(os.urandom(32))
    writer = Client(rig.nodes[min(far) - 1].address)
    writer.post(ann, group, channel, ["before"])
    os.environ.get("CONTROL") or net.between(near, far, None)
    time.sleep(5), Client(rig.nodes[min(near) - 1].address).saved(ann, other, [{"revokeKey": {"key": phone.key}}])
    body = text_body("after")
    _, outcome = writer.submit(phone, group, [{"post": {"channel": channel, "content": content(body)}}], [body])
    finding("saved" not in outcome.get("answers", [{}])[0], f"after the revocation, the far side answers the phone's post with {outcome}")
