"""Long posts are retracted, revised and hidden while small caches compact, nodes crash, borrow and take snapshots.
No withdrawn text may stay in a file, and a quiet group keeps every text on every node. SMALL=1 puts node 3's bodies on a disk of 5 MB."""
import os, random, re, subprocess, sys, threading, time
from rig import Rig, finding, mark, now, until
from wire import Client, content, someone, text_body

if os.environ.get("SMALL") == "1":
    os.execvpe("unshare", ["unshare", "-m", sys.executable, __file__], os.environ | {"SMALL": "inside"})
with Rig(shards=1, flags=["--log-mib=1", "--lagging-log-mib=1", "--body-cache-mib=4"]) as rig:
    rig.init()
    if os.environ.get("SMALL"):
        three = rig.nodes[2]
        three.kill()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=5m", "none", three.dir / "data/bodies"], check=True)
        three.start(), rig.ready()
    author, client = someone(), Client(rig.nodes[0].address)
    (busy, (channel,)), (quiet, (corner,)) = client.found(author, "busy"), client.found(author, "quiet")
    end, gone, kept, live, slowest = now() + 50, set(), set(), [], 0.0

    def crash() -> None:
        while now() < end:
            node = random.choice(rig.nodes[1:])
            node.kill(), time.sleep(random.uniform(0, 5)), node.start(), time.sleep(random.uniform(1, 4))
    (crashes := threading.Thread(target=crash)).start()
    while now() < end:
        marks = [mark() for _ in range(8)]
        live += zip(client.post(author, busy, channel, [m + "x" * 15000 for m in marks]), marks)
        client.saved(author, busy, [{"post": {"channel": channel, "content": content(os.urandom(9))}} for _ in range(200)])
        kept.add(m := mark()), client.post(author, quiet, corner, [m])
        for _ in range(6):
            (post, m), began = live.pop(random.randrange(max(0, len(live) - 150), len(live))), now()
            body = text_body("other")
            action, bodies = random.choice([({"retract": {"post": post}}, []), ({"hide": {"post": post, "on": True}}, []),
                                            ({"revise": {"post": post, "replaces": post, "content": content(body)}}, [body])])
            client.saved(author, busy, [action], bodies), gone.add(m)
            slowest = max(slowest, now() - began)
        time.sleep(0.02)
    crashes.join(), rig.ready()

    def faults() -> list[tuple[int, int]]:
        found = [subprocess.run(["grep", "-rahoE", "MK[0-9a-f]{24}", n.dir / "data"], capture_output=True, text=True, env={"LC_ALL": "C"}) for n in rig.nodes]
        return [(len(gone & held), len(kept - held)) for held in (set(f.stdout.split()) for f in found)]
    right = until(lambda: faults() == [(0, 0)] * 3, 30)
    snapshots = sum(len(re.findall("snapshot", (rig.dir / f"{n.name}.log").read_text())) for n in rig.nodes)
    finding(bool(right), f"(left, lacking) {faults()} of {len(gone)} withdrawn and {len(kept)} kept; slowest {slowest:.1f} s; {snapshots} lines on snapshots")
