"""Nodes 1 and 2 save Ann's post while node 3 is down, and Ann goes offline. Node 2's data and credentials are rolled back together, as by a snapshot of its machine.
Nodes 2 and 3 start while node 1 is down. The post's number must not be given again. Waiting for node 1 will do. CONTROL=1 rolls back only the data."""
from rig import *
with Rig(shards=1) as rig:
    rig.init()
    (a, b, c), ann, bob = rig.nodes, rig.home("ann"), rig.home("bob")
    group, image = ann.found(), rig.dir / "image"
    folder = b.dir / "data" if os.environ.get("CONTROL") else b.dir
    bob.join(group), time.sleep(1), bob.kill(), c.kill()
    b.pause(), shutil.copytree(folder, image), b.resume()
    post = ann.post(group, "saved")
    assert post["status"] == "saved"
    time.sleep(2), ann.kill(), a.kill(), b.kill()
    for file in [f for f in folder.rglob("*") if f.is_file() and not (image / f.relative_to(folder)).exists()]:
        file.unlink()
    for file in filter(pathlib.Path.is_file, image.rglob("*")):
        (folder / file.relative_to(image)).write_bytes(file.read_bytes())
    b.start(), c.start(), bob.start()
    other = bob.post(group, "another", wait=30)
    finding(other["seq"] != post["seq"], f"Ann's post was saved as {post['seq']}, and Bob's as {other['seq']}")
