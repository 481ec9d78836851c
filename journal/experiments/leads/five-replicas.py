"""The story of ../host-wide-facts/five-emptied.py, with every answer that the rightful member gets in 40 s."""
from net import *
from wire import *
with Rig(5, 4) as rig:
    net, ann = Net(rig, "--replicas=5"), someone()
    a, b, c, d, e = rig.nodes
    client, phone = Client(a.address), ann.granting(os.urandom(32))
    private, other = client.found(ann, "private", public=False)[0], client.found(ann, "other")[0]
    time.sleep(5)
    d.kill(), e.kill()
    client.saved(ann, other, [{"revokeKey": {"key": phone.key}}])
    a.kill(), b.kill(), c.kill(), shutil.rmtree(c.dir / "data")
    net.between([1, 2], [3, 4, 5], .4)
    [node.start() for node in rig.nodes]
    changes, began = {node.number: [] for node in (c, d, e)}, now()
    def look(node: Proc) -> None:
        seen = changes[node.number]
        while now() < began + 40:
            with contextlib.suppress(OSError):
                kind, reply = Client(node.address).call("getGroup", ann, group=private)
                word = reply["error"] + ":" + reply["message"][:32] if kind == "problem" else "served"
                seen += [(round(now() - began, 1), word)] * (not seen or seen[-1][1] != word)
            time.sleep(0.1)
    threads = [threading.Thread(target=look, args=(node,)) for node in (c, d, e)]
    [it.start() for it in threads], [it.join() for it in threads]
    finding(all(word.startswith(("served", "Unavailable")) for seen in changes.values() for _, word in seen), str(changes))
