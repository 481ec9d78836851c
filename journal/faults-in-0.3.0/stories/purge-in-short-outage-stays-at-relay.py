"""Five nodes. The operator purges a post of a private channel, naming its group, while two nodes of that group's shard are frozen for some seconds. The catalog has its majority, and the
purge succeeds. The nodes erase the text. A relay goes on giving it to the channel's members for ten minutes.

Promise: R26 (a purged post is never served again) with X12 ("a relay can send a purged text for 30 seconds"), Y1.
Cause: crates/hearth-server/src/bodies/purge.rs, `log_with`, falls back to the group's id when no replica answers within 2 s. read/replica.rs, `until_barred`, closes only the feed of exactly the log
that the order names, so the channel's feeds stay open, and feed/keeping.rs keeps a text for ten minutes while its subscription is unbroken.

CONTROL=1 freezes nothing.
"""
from relay_readers import *

with Rig(nodes=5, shards=8) as rig:
    rig.init()
    ann, link = someone(), Client(rig.servers()[0])
    time.sleep(8)
    catalog = next(it["replicas"] for it in request(rig.nodes[0].admin, "GET", "/status")["shards"] if it["shard"] == "catalog")
    for n in itertools.count():
        group, _ = link.found(ann, f"club {n}")
        holders = request(rig.nodes[0].admin, "GET", f"/groups/{base32(group)}")["replicas"]
        if len(set(holders) - set(catalog)) == 2:
            break
    frozen = [it for it in rig.nodes if it.number not in catalog]
    third = next(it for it in rig.nodes if it.number in catalog and it.number in holders)
    (role,) = link.saved(ann, group, [{"createRole": {"spec": {"name": "staff", "rank": 1, "permissions": []}}}])
    (channel,) = link.saved(ann, group, [{"createPrivateChannel": {"name": "back", "role": role}}])
    log, relay = channel_log(group, channel), rig.relay(third.address)
    is_up(relay)
    before = until(lambda: ask(relay.address, "getGroup", ann, group=log).get("seq"), 20, "the channel's log")
    crowd = Following(relay.address, log, device=ann)
    until(lambda: crowd.seq == before, 20, "the relay follows the channel")
    time.sleep(0.5)
    (post,) = link.post(ann, log, channel, [text := mark()])
    until(lambda: crowd.has(text), 10, "the relay has the post")

    frozen = [] if os.environ.get("CONTROL") else frozen
    [it.pause() for it in frozen]
    thaw = threading.Timer(float(os.environ.get("FROZEN", 6.5)), lambda: [it.resume() for it in frozen])
    thaw.start()
    # If it says that it is not confirmed, the operator gives it again, as it advises.
    until(lambda: rig.op("purge", base32(group), post_uri(ann.author, post), node=third), 60, "the purge")
    purged = last = now()
    thaw.join()
    while now() < purged + int(os.environ.get("WATCH", 75)):
        asked, reader = now(), Following(relay.address, log, before, device=ann)
        time.sleep(1)
        reader.stopped, last = True, asked if reader.has(text) else last
    finding(last - purged <= 32, f"a new reader was last given the text {last - purged:.0f} s after its purge succeeded; {len(rig.on_disk(text, rig.base))} files of the nodes hold it")
