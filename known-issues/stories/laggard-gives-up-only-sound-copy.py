"""Node 3 is away, with a sound copy of a quiet group, until the others have cut their logs past it (`lagging_log_mib` is 1 here, to be quick). Then the same block of
that group's rows goes bad on nodes 1 and 2, which stop the group. Node 3 returns with all of the group. Within 5 s it sets its state aside as `.damaged` and takes the
snapshot with the hole. The group can never be read or written again, and the logs say that only a backup has it.

C1, C28; docs/storage.md: it takes a backup only "if a block is bad on every node". The rest of flawed-pair-outvotes-sound-copy (96c77eb9).
Cause: a copy prevails only by replaying the log (consensus/replica/tally.rs, `has_more`), and state/mend.rs patches only from a layer of the same span. So the block is
written off, and `start_fetch` (replica/fetch.rs) takes the snapshot without asking whether its own copy has a group that is stopped there.
CONTROL=1 has the default sizes of the log, so that node 3 can replay it."""
from core_rig import *
from wire import base32


def attempt(node, group, actions):
    with contextlib.suppress(OSError), (link := Client(node.address)).s:
        link.send("submit", {"runs": [{"token": 1, "run": ann.seal(group, list(map(edit, actions)))}]})
        while link.next(2)[0] != "answers":
            pass


with Rig(shards=1, flags=[] if os.environ.get("CONTROL") else ["--log-mib=1", "--lagging-log-mib=1"]) as rig:
    one, two, three = rig.init().nodes
    ann, client = someone(), Client(one.address)
    (kiln, (general,)), (loom, (other,)) = client.found(ann, "kiln"), client.found(ann, "loom")
    posts = client.post(ann, kiln, general, ["hello"] * 2000)
    time.sleep(6), three.kill(signal.SIGTERM)
    for _ in range(4):  # The other group is in use, so layers are merged.
        client.post(ann, loom, other, ["hello"] * 10_000), time.sleep(5.5)
    one.kill(), two.kill()
    for node in (one, two):
        layer = next((node.dir / "data/state").glob("0-*-0-*.layer"))
        data = bytearray(layer.read_bytes())
        data[12_500] ^= 4
        layer.write_bytes(data)
    one.start(), two.start()
    until(lambda: attempt(one, kiln, [{"retract": {"post": it}} for it in posts[:-100:10]]) or "a group needs rows" in log_of(one) + log_of(two), 25, "the group stops")
    until(lambda: saves(one, ann, loom, other), 20, "the other group goes on")
    three.start()
    read = lambda: request(three.address, "GET", f"/xrpc/example.hearth.getPosts?group={base32(kiln)}&channel=0&limit=1")["posts"]
    is_back = until(lambda: saves(three, ann, kiln, general) and read(), 60)
    aside = [it.name for it in (three.dir / "data/state").glob("*.damaged")]
    finding(bool(is_back), f"after the sound node's return the group {'works' if is_back else 'stays dead'}; node 3 has set aside {aside}")
