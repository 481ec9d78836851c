import rig as lib
from rig import *
new = lib.HEARTH
with Rig(nodes=1) as rig:
    rig.init()
    lib.HEARTH = released("981eb36")
    ann = rig.home("ann"); lib.HEARTH = new
    group = ann.found(); ann.post(group, "missed")
    r = subprocess.run(["timeout", "3", new, "--home", ann.dir, "--json", "follow", group, "--after", "1"], capture_output=True, text=True)
    finding("missed" in r.stdout or "skipped" in r.stdout or "restart" in r.stdout + r.stderr, repr(r.stdout + r.stderr))
