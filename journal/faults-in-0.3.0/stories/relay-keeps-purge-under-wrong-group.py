"""A cluster has once been restored. Its operator purges a post and names the wrong one of two groups, which fails. They name the right group, and are told "The body is purged".
A relay goes on giving the text to new readers, for as long as it is watched (ten minutes by the code).

Promise: R26 with X12 ("a relay can send a purged text for 30 seconds").
Cause: since 28acc8bf, ops/admin/actions.rs `order` takes a purge under any group id once the epoch is above 1, and the catalog keeps the first order for a post. So the right log is never
written down, and read/replica.rs `until_barred` closes no feed of it. purge-under-wrong-group-sticks.py shows the same cause on the personal server of `hearth host`.

CONTROL=1 names the right group at once.
"""
import base64
from relay_readers import *

with Rig() as rig:
    rig.init()
    home = rig.home("home")
    rig.backup()
    rig.backup_catches_up(30)
    rig.restore()
    group, other = home.found(), home.found()
    log, relay = base64.b32decode(group.upper()), rig.relay(rig.nodes[0].address)
    is_up(relay)
    before = until(lambda: ask(relay.address, "getGroup", someone(), group=log).get("seq"), 20, "the group's log")
    crowd = Following(relay.address, log)
    until(lambda: crowd.seq == before, 20, "the relay follows the group")
    time.sleep(0.5)
    post = home.post(group, text := mark())
    until(lambda: crowd.has(text), 10, "the relay has the post")

    if not os.environ.get("CONTROL"):
        with contextlib.suppress(Refused):
            rig.op("purge", other, post["uri"])
    rig.op("purge", group, post["uri"])
    purged = last = now()
    while now() < purged + 60:
        asked, reader = now(), Following(relay.address, log, before)
        time.sleep(1)
        reader.stopped, last = True, asked if reader.has(text) else last
    finding(last - purged <= 32, f"a new reader was last given the text {last - purged:.0f} s after its purge succeeded")
