"""Images of all nodes and their credentials are put back in place, and nobody runs `recover`. Ann's server holds the host's signed verdict on a
retraction that the images lack, but was killed just after it. The manual says that the first client that holds more of any group proves the loss.
CONTROL=1: her server is stopped cleanly, some seconds later."""
from rig import *
with Rig() as rig:
    rig.init()
    ann = rig.home("ann")
    group, text = ann.found(), mark()
    regretted = ann.post(group, text)
    def stop_and(do):
        for node in rig.nodes:
            node.kill(signal.SIGTERM)
        for node in rig.nodes:
            do(node.dir, pathlib.Path(f"{node.dir}.image"))
        rig.boot()
    def put_back(folder, image):  # as a snapshot of the machine does: the files keep their inodes
        for path in [p for p in folder.rglob("*") if p.is_file() and not (image / p.relative_to(folder)).exists()]:
            path.unlink()
        shutil.copytree(image, folder, dirs_exist_ok=True)
    stop_and(shutil.copytree)
    until(lambda: not ann.read(group)["stale"], 20, "a fresh view")
    retraction = ann.saved(group, "retract", post=regretted["uri"])
    if os.environ.get("CONTROL"):
        time.sleep(3), ann.read(group), ann.kill(signal.SIGTERM)
    time.sleep(float(os.environ.get("LATER", 0))), ann.kill()
    stop_and(put_back)
    ann.start(), ann.read(group)
    halted = until(lambda: request(rig.nodes[0].admin, "GET", "/status")["halted"], 30)
    if halted:
        finding(True, "the host halts")
    bob = rig.home("bob")
    joined = bob.saved(group, "join")
    view = until(lambda: (v := bob.read(group)) and not v["stale"] and v, 20, "a fresh view")
    shows, mine = text in [p["text"] for p in view["posts"]], ann.state(retraction)
    finding(not shows and joined["seq"] != mine["seq"], f"no halt; Ann's retraction is {mine['status']} as {mine['seq']}, Bob's join as {joined['seq']}, in epoch {view['epoch']}; "
            f"his fresh view {'shows' if shows else 'lacks'} the retracted text")
