"""A node's credentials are reissued as the manual says. The backup that follows must be able to use it with the cluster's token, or the command must say why not.
CONTROL=1: the node keeps its credentials."""
from rig import *
with Rig() as rig:
    rig.init()
    node, said = rig.nodes[2], ""
    node.kill(), shutil.rmtree(node.dir / "data")
    if not os.environ.get("CONTROL"):
        shutil.rmtree(node.dir / "credentials")
        said = rig.run("cluster", "reissue", 3, f"--authority={rig.base}/authority", f"--out={node.dir}/credentials")
    node.start(), rig.ready()
    Proc(rig, "follow", None, ["cluster", "follow", rig.dir / "kept", f"--token-file={rig.nodes[0].dir}/credentials/admin.token", f"--admin=http://{node.admin}"]).start()
    works = rig.backup_catches_up(15)
    finding(works or "token" in said, "the backup follows through it" if works else (rig.dir / "follow.log").read_text().split("error=")[-1].strip())
