"""Three nodes keep `bodies/parts` on a second disk, which is full for a few seconds. Ann posts a file meanwhile. Room is made,
and she stays online for 30 s more. The upload must stay owed until it is stored, so Bob must get the file. CONTROL=1: the disk has room. Needs root, for a tmpfs in a namespace of its own."""
from rig import *
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
with Rig(nodes=int(os.environ.get("NODES", 3)), shards=1) as rig:
    rig.init(start=False)
    disk = rig.dir / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m", "disk", disk], check=True)
    try:
        for node in rig.nodes:
            (disk / node.name).mkdir(), (node.dir / "data/bodies").mkdir(exist_ok=True), (node.dir / "data/bodies/parts").symlink_to(disk / node.name)
        rig.boot()
        bob = rig.home("bob")
        ann = rig.home("ann")
        group, file = bob.found(), os.urandom(600_000)
        ann.join(group)
        def fill():
            with contextlib.suppress(OSError), open(disk / "filler", "wb", 0) as filler:
                while not os.environ.get("CONTROL"):
                    filler.write(bytes(1 << 16))
        fill()
        post = ann.post(group, "the plans", file=file)
        assert post["status"] == "saved"
        time.sleep(5), (disk / "filler").unlink(), time.sleep(30)
        assert ann.api("status")["connected"]
        ann.kill()
        opens = until(lambda: unblob(bob.api("get-attachment", group=group, post=post["uri"], file=0)["bytes"]) == file, 5)
        finding(opens, f"Ann went offline 30 s after the disk had room again, and Bob can open her file: {bool(opens)}")
    finally:
        [node.kill() for node in rig.nodes], subprocess.run(["umount", "-l", disk])
