"""Images of eight nodes are put back, and Ann proves the loss. One node has no link to the catalog's voters. It must halt too."""
from net import *
def put_back(folder, image):
    for it in folder.rglob("*"):
        if it.is_file() and not (image / it.relative_to(folder)).exists(): it.unlink()
    shutil.copytree(image, folder, dirs_exist_ok=True)
with Rig(8, 8) as rig:
    net = Net(rig)
    ann = rig.home("ann")
    group = ann.found()
    status = lambda node: request(node.admin, "GET", "/status")
    def stop_and(do):
        time.sleep(2)
        for node in rig.nodes: node.kill()
        for node in rig.nodes: do(node.dir, node.dir.with_suffix(".image")), node.start()
    stop_and(shutil.copytree), rig.ready()
    ann.post(group, "later"), ann.read(group), time.sleep(2), ann.kill(signal.SIGTERM)
    stop_and(put_back)
    rig.ready(30)
    voters = next(set(it["replicas"]) for it in status(rig.nodes[0])["shards"] if it["shard"] == "catalog")
    far = next(n for n in rig.nodes if n.number not in voters)
    net.between(voters, [far.number], None)
    ann.restart(rig.nodes[min(voters) - 1].address)
    until(lambda: status(rig.nodes[min(voters) - 1])["halted"], 20, "the halt"); began = now()
    finding(until(lambda: all(status(n)["halted"] for n in rig.nodes), 20), f"asked all within {now() - began:.1f} s")
