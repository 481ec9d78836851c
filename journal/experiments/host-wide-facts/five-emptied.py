"""Nodes 4 and 5 are down while the phone is revoked. The power fails, node 3 returns empty, and 1 and 2 are on a slow line."""
from net import *
from wire import *
with Rig(5, 4) as rig:
    net, ann = Net(rig, "--replicas=5"), someone()
    a, b, c, d, e = rig.nodes
    client, phone = Client(a.address), ann.granting(os.urandom(32))
    token = (a.dir / "credentials/admin.token").read_text().strip()
    shard = lambda group: request(a.admin, "GET", f"/groups/{base32(group)}", headers={"authorization": "Bearer " + token})["shard"]
    private, _ = client.found(ann, "private", public=False)
    other = next(g for g in (client.found(ann, f"g{n}")[0] for n in range(40)) if shard(g) != shard(private))
    time.sleep(5)
    d.kill(), e.kill()
    client.saved(ann, other, [{"revokeKey": {"key": phone.key}}])
    a.kill(), b.kill(), c.kill(), shutil.rmtree(c.dir / "data")
    net.between([1, 2], [3, 4, 5], float(os.environ.get("LAG", .4)))
    [node.start() for node in rig.nodes]
    served, began = [], now()
    def look(node):
      while now() < began + 25:
        with contextlib.suppress(OSError):
            if (r := Client(node.address).call("getGroup", phone, group=private))[0] != "problem":
                served.append((node.number, round(now() - began, 1), r[1].get("stale")))
        time.sleep(0.02)
    ts = [threading.Thread(target=look, args=(n,)) for n in (c, d, e)]; [t.start() for t in ts], [t.join() for t in ts]
    finding(not served, f"the revoked phone got {len(served)} replies {served[:2]} {served[-2:]}; fresh {sum(not s[2] for s in served)}; ann {Client(d.address).call('getGroup', ann, group=private)[0]}")
