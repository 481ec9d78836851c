"""Ann pairs a laptop with her desktop. The laptop has the default settings, so it dials and does not listen. On a train she writes a post on it, and shuts it.
To give it up, she runs `flush` on the desktop. That exits with 0, after which the manual lets her revoke the laptop. But the post was never copied.

Promise: `flush` exits with 0 only once the sync with her other devices has ended well.
CONTROL=1 has the laptop listen too, and `flush` exits with 4.
Cause: `catch_up` (hearth/src/member/peers.rs:144) counts only the devices that this server can dial, and syncs that broke off.
"""
from rig import *
from lines import command
from plain_home import plain_home

with Rig(nodes=1) as rig:
    rig.init()
    desktop = rig.home("desktop")
    group = desktop.found()
    laptop = desktop.pair(rig.home("laptop") if os.environ.get("CONTROL") else plain_home(rig, "laptop"))
    laptop.read(group), time.sleep(4)
    laptop.kill(signal.SIGTERM), desktop.kill(signal.SIGTERM), laptop.restart()
    laptop.post(group, "written on the train", wait=0)
    laptop.kill(signal.SIGTERM), desktop.start()
    code = command(desktop, "--wait", 15, "flush")[0]
    has_it = "on the train" in str(desktop.cli("records"))
    finding(code != 0 or has_it, f"flush exited with {code}, and the desktop {'has' if has_it else 'lacks'} the laptop's post")
