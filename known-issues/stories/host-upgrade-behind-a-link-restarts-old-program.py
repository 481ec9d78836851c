"""`hearth host` runs from a link, as with Nix, Homebrew, stow or a `current` folder. The operator installs a new program by pointing the link at it, and runs `cluster upgrade`.
The command says that every node has restarted with the installed program. The node runs the old file again. A plain `hearth server` follows the link, as it means to.

Promise: O60; docs/formats.md ("Install the new program ... in the place of the old one").
Cause: crates/hearth/src/host/child.rs, `command`, starts the node by `current_exe()`, which has resolved the link. That defeats crates/hearth-server/src/ops/upgrading.rs, `Program::path`
("As it was given, so that a link is followed anew"). And the command never compares the nodes' release with its own.

Both files are copies of one build, so /proc tells them apart. A command that fails passes. CONTROL=1 renames the new file over the old one, as dpkg does.
"""
import rig as rigs
from whole_host import *

with Rig() as rig:
    old, new, link = rig.dir / "old", rig.dir / "new", rig.dir / "hearth"
    shutil.copy(HEARTH, old), shutil.copy(HEARTH, new), link.symlink_to(old)
    rigs.HEARTH, installed = str(link), new.stat().st_ino
    community = Community(rig).start()
    if os.environ.get("CONTROL"):
        new.rename(old)
    else:
        link.unlink(), link.symlink_to(new)
    try:
        said = rig.run("cluster", "upgrade", "--config", community.config).splitlines()[-1]
    except Refused as error:
        finding(True, f"the command fails: {error}")
    is_new = os.stat(f"/proc/{community.children()['server']}/exe").st_ino == installed
    finding(is_new, f"the node runs the {'new' if is_new else 'old'} program, and the command said: {said}")
