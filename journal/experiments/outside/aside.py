"""A group takes 29 MB while nobody looks. Each text reaches the host just after its entry, so the reader fetches it. The group must still be set aside.
CONTROL=1: the texts come with their entries."""
from rig import *
from wire import *

with Rig(nodes=1, shards=1) as rig:
    rig.init()
    relay, client, ann = rig.relay(), Client(rig.nodes[0].address), someone()
    group, (channel,) = client.found(ann, "busy")
    bo, text = rig.home("bo", relay.address), mark()
    bo.command = [word for word in bo.command if not str(word).startswith("--peer-listen")]
    bo.restart(relay.address)
    bo.join(base32(group))
    for _ in range(6):
        runs = []
        for _ in range(8):
            bodies = [text_body("x " * 30_000) for _ in range(10)]
            run = ann.seal(group, [edit({"post": dict(channel=channel, content=content(body))}) for body in bodies])
            runs.append({"token": 0, "run": run, "bodies": [{"edit": n, "bytes": body} for n, body in enumerate(bodies)]})
        for run in runs:
            for is_bare in (not os.environ.get("CONTROL"), False):
                client.send("submit", {"runs": [run | {"bodies": []} if is_bare else run]})
                client.wait("answers")
                time.sleep(0.05)
        time.sleep(7)
    print("its database has", (bo.dir / "home.db").stat().st_size >> 20, "MiB")
    client.post(ann, group, channel, [text])
    until(lambda: text in str(bo.read(base32(group), limit=1)), 20, "the last post")
    finding(until(lambda: not rig.on_disk(text, bo.dir), 45), "whether the group's texts left the disk within 45 s of the last look")
