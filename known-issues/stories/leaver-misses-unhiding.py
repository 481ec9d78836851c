"""Bob posts a file in a private group, and leaves. Ann hides the post, which empties the caches, and shows it again. Bob's server is online for a while after that, and then stops.
A newcomer must get the file. CONTROL=1: Bob stays in the group."""
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group, file = ann.found(public=False), os.urandom(20_000)
    bob.join(group)
    uri = bob.post(group, "minutes", file=file)["uri"]
    time.sleep(3)
    os.environ.get("CONTROL") or bob.saved(group, "leave")
    ann.saved(group, "hide", post=uri, on=True), time.sleep(3), ann.saved(group, "hide", post=uri, on=False), ann.kill()
    bob.restart(*rig.servers()), time.sleep(15), bob.kill()
    carl = rig.home("carl")
    carl.join(group)
    has = until(lambda: unblob(carl.api("get-attachment", group=group, post=uri, file=0)["bytes"]) == file, 10)
    finding(has, f"the newcomer {'gets' if has else 'cannot get'} the file")
