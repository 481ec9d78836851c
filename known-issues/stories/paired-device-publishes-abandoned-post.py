"""Out of the host's reach, Ann founds a group on her laptop, posts, and abandons the post, which has never left it. Her paired desktop then starts, syncs, and
delivers all of that. The post is saved with its text, and the abandonment is rejected. OLD=1: in a group that exists already.

Promise: L10 (withdrawals first, also through paired devices), L16. CONTROL=1 has the laptop deliver them itself.
Cause (by reading): `Order::add` (hearth-client/src/outbox/order/mod.rs) holds an edit only if it is there BEFORE its abandonment is added, and a sync hands over
withdrawals first (peer/own.rs).
"""
from rig import *

with Rig(1) as rig:
    rig.init()
    ann, bob = rig.home("ann"), rig.home("bob")
    group = ann.found()
    desktop = ann.pair(rig.home("desktop"))
    time.sleep(1), desktop.kill(signal.SIGTERM), ann.restart()
    if not os.environ.get("OLD"):
        group = ann.write(None, "found", profile=dict(name="Choir", about="", public=True, open=True))["group"]
    post = ann.post(group, "I regret this", wait=0)
    abandonment = ann.write(group, "abandon", edit=post["id"])
    ann.restart(*rig.servers()) if os.environ.get("CONTROL") else desktop.start()
    until(lambda: not ann.pending(), 60, "the outbox drains")
    shown = until(lambda: bob.shown(group, post["uri"]), 2)
    finding(not shown, f"the post is {ann.state(post)['status']}, its abandonment {ann.state(abandonment)['status']}, and a stranger reads {shown and shown['text']!r}")
