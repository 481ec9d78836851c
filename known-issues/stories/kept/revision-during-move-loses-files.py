"""A host with one replica moves to another machine, 40 ms away, with `cluster drain`. Nothing fails. While its files are being copied, Ann's server
returns with corrections to her captions, has them saved, and goes offline again. `flush` had confirmed every file long before.

Promise: docs/cluster.md, "the old one stays until its texts and files are copied too"; docs/guarantees.md 1 (only a withdrawal, a full cache or a disaster takes them).

CONTROL=1 has the revisions come after the drain.
"""
from concurrent.futures import ThreadPoolExecutor
from net import Net
from rig import *
POSTS, REVISED = 90, 70

with Rig(nodes=2, shards=1) as rig:
    net = Net(rig, "--replicas=1")
    ann = rig.home("ann")
    group, files = ann.found(), {}
    (number,) = request(rig.nodes[0].admin, "GET", f"/groups/{group}")["replicas"]
    old, new = rig.nodes[number - 1], rig.nodes[2 - number]
    for n in range(POSTS):
        file = secrets.token_bytes(600_000)
        files[ann.post(group, f"plan {n}", file=file)["uri"]] = file
    assert ann.api("pay-texts", 120, wait_ms=90_000)["owed"] == 0, "set-up: the host has confirmed every file"
    ann.restart()
    revisions = [ann.write(group, "revise", post=uri, text="corrected") for uri in list(files)[-REVISED:]]
    ann.kill()
    line = thin(f"{rig.net}.200", old.address, up=200_000)  # Too thin to send the files again before she leaves.

    net.between([1], [2], 0.02)
    drain = ThreadPoolExecutor().submit(rig.op, "drain", old.number)
    if os.environ.get("CONTROL"):
        drain.result()
    copied = lambda: sum(f.stat().st_size for f in (new.dir / "data/bodies/parts").rglob("*") if f.is_file())
    while not drain.done() and copied() < 1_000_000:
        time.sleep(0.005)
    ann.restart(line)
    assert all(ann.state(edit, 30)["status"] == "saved" for edit in revisions), "set-up: the revisions are saved"
    ann.kill()
    said = drain.result().splitlines()[-1]

    time.sleep(12)
    bob = rig.home("bob", new.address)
    bob.join(group)

    def opens(uri):
        with contextlib.suppress(Refused, Down):
            return unblob(bob.api("get-attachment", group=group, post=uri, file=0)["bytes"]) == files[uri]
    lost = sum(not it for it in ThreadPoolExecutor(32).map(opens, files))
    finding(not lost, f'after "{said}", {lost} of {POSTS} confirmed files are on no node')
