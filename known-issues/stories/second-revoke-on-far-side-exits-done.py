"""Five nodes are split, and Ann's servers reach only the two on the far side. `device revoke` of her stolen phone rightly stays pending on her desktop, so she
tries on her laptop. There it exits 0, and `device list` says revoked with nothing pending. The phone then posts in a private group on the main side.

Promise: A2, A25; personal-server.md ("Until then `device revoke` and `flush` exit with 4"). CONTROL=1 repeats it on the desktop, which exits 4.
Cause (by reading): `revoked_by` (hearth-server/src/admission/announcing.rs) holds back only `Saved`. The second revocation gets `no_change` at once, because of
the first that is not acknowledged, and the personal server takes that as enforced.
"""
from net import *
from wire import *
from lines import command

with Rig(5, 10) as rig:
    net = Net(rig)
    token = (rig.nodes[0].dir / "credentials/admin.token").read_text().strip()
    look = lambda path: request(rig.nodes[0].admin, "GET", path, headers={"authorization": "Bearer " + token})
    until(lambda: look("/cluster")["atRest"], 60, "rest")
    replicas = {it["shard"]: set(it["replicas"]) for it in look("/status")["shards"]}
    holders = lambda group: replicas[str(look(f"/groups/{group}")["shard"])]
    client, bob = Client(rig.servers()[0]), someone()
    groups = [base32(client.found(bob, f"g{n}", public=False)[0]) for n in range(40)]
    # Two nodes of five, with one group's majority and not the catalog's.
    far, group = next((set(two), it) for it in groups for two in itertools.combinations(holders(it), 2) if len(set(two) & replicas["catalog"]) < 2)
    near = set(range(1, 6)) - far
    other = next(it for it in groups if len(holders(it) & near) > 1)
    at = lambda side: [rig.nodes[n - 1].address for n in side]
    ann = rig.home("ann", *at(far))
    ann.join(group)
    laptop = rig.home("laptop", *at(far))
    assert command(laptop, "account", "recover", stdin=ann.api("show-phrase")["phrase"])[0] == 0
    until(lambda: not laptop.read(group)["stale"], 20, "the laptop's view")
    laptop.kill(signal.SIGTERM)
    phone = ann.pair(rig.home("phone", *at(near)))
    key = phone.me()["device"]
    ann.kill(signal.SIGTERM)
    phone.join(other)  # Her desktop never hears of this group.
    phone.kill(signal.SIGTERM), ann.start()
    until(lambda: not ann.read(group)["stale"], 20, "a fresh view")
    net.between(near, far, None), time.sleep(4)
    assert command(ann, "--wait", 6, "device", "revoke", key)[0] == 4
    again = ann if os.environ.get("CONTROL") else laptop
    again.p or again.start()
    code, said = command(again, "--wait", 10, "device", "revoke", key, stdin=ann.api("show-phrase")["phrase"])
    ann.kill(), laptop.kill(), time.sleep(4), phone.start()
    post = phone.post(other, "from the thief", wait=10)
    finding(code or post["status"] != "saved", f"`device revoke` exits {code} with {[(it['status'], it['reason']) for it in said['edits']]}; 4 s later the phone's post in a private group on the main side is {post['status']}")
