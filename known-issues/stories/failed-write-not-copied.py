"""One node of three keeps `bodies` on a second disk, which is full for a few seconds. Ann posts meanwhile, and goes offline. Room is made.
The node must copy the text from the other two, or their loss would cost it. CONTROL=1: the disk has room. Needs root, for a tmpfs in a namespace of its own."""
from rig import *
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
with Rig(shards=1) as rig:
    rig.init(start=False)
    disk = rig.nodes[0].dir / "data/bodies"
    disk.mkdir(exist_ok=True), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "disk", disk], check=True)
    try:
        rig.boot()
        ann = rig.home("ann")
        group = ann.found()
        until(lambda: request(rig.nodes[0].admin, "GET", "/cluster")["atRest"], 60, "rest")
        with contextlib.suppress(OSError), open(disk / "filler", "wb", 0) as filler:
            while not os.environ.get("CONTROL"):
                filler.write(bytes(1 << 12))
        assert ann.post(group, text := mark())["status"] == "saved"
        ann.kill(), time.sleep(3), (disk / "filler").unlink()
        has = until(lambda: rig.on_disk(text, disk), 20)
        finding(has, f"20 s after its disk had room again, the node {'has' if has else 'lacks'} the text")
    finally:
        [node.kill() for node in rig.nodes], subprocess.run(["umount", "-l", disk])
