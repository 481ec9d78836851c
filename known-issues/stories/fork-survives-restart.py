"""One node grows to three. An image of node 1 (data and credentials) from when it was alone is restored in place while its peers are paused, and it goes on alone,
which the manual says cannot be detected. It is then stopped, and started when the peers are back. Once it has logged that its disk is old, no fresh read of it may
contradict what the cluster saved. CONTROL=1 leaves it running while the peers come back, which is the case that 7f811b8 mends."""
import contextlib, os, shutil, time
from formats import decode, edit_id
from rig import *
from wire import Client, content, edit, someone
def try_post(node):
    with contextlib.suppress(OSError), (link := Client(node.address)).s:
        post = edit({"post": {"channel": channel, "content": content(b"x")}})
        link.send("submit", {"runs": [{"token": 1, "run": author.seal(group, [post])}]})
        seq = link.wait("answers")["runs"][0]["outcome"].get("answers", [{}])[0].get("saved")
        return seq and (edit_id(group, author.key, author.author, post), seq)
def fresh_log(node):
    kind, reply = Client(node.address).call("getLog", group=group)
    if kind == "getLog" and not reply["stale"]:
        return {e[0]: e[2] for s in reply["frame"]["sections"] for e in map(decode, decode(s["entries"]))}
def image(node): return {p: p.read_bytes() for p in node.dir.rglob("*") if p.is_file()}
def put_back(node, files):
    for p in list(node.dir.rglob("*")):
        if p.is_file() and p not in files: p.unlink()
    for p, data in files.items(): p.write_bytes(data)
with Rig(nodes=1, shards=1) as rig:
    one, author = rig.init().nodes[0], someone()
    group, (channel,) = Client(one.address).found(author, "kiln")
    time.sleep(1); one.pause(); old = image(one); one.resume()
    saved = [until(lambda: try_post(one), 20, "a post") for _ in range(5)]
    one.kill(15); rig.boot()
    for number in (2, 3):
        node = rig.node(number)
        rig.run("cluster", "join", "--token", rig.op("token", f"--authority={rig.base}/authority").split()[0], f"--dir={node.dir}", node.spec)
        node.start(), rig.nodes.append(node)
    until(lambda: all(len(s["replica"]["voters"]) == 3 and s["replica"]["settled"] for s in request(one.admin, "GET", "/status")["shards"]), 60, "three replicas")
    two, three = rig.nodes[1:]
    saved += [until(lambda: try_post(two), 20, "a post") for _ in range(20)]
    one.kill(); time.sleep(3); two.pause(); three.pause(); put_back(one, old); one.start()
    alone = [until(lambda: try_post(one), 10) for _ in range(9)]
    if os.environ.get("CONTROL"):
        two.resume(), three.resume()
    else:
        one.kill(), two.resume(), three.resume(), time.sleep(3), one.start()
    until(lambda: "remembers more" in (rig.dir / f"{one.name}.log").read_text(), 30, "node 1 learns that it is old")
    time.sleep(0.5)
    end, wrong, right = now() + 12, [], 0
    while now() < end:
        with contextlib.suppress(OSError):
            if log := fresh_log(one):
                lost = [seq for id, seq in saved if log.get(seq) != id]
                wrong, right = wrong + [lost] * bool(lost), right + (not lost)
        time.sleep(0.3)
    finding(right and not wrong, f"after node 1 knew that its disk was old, {len(wrong)} of its fresh logs were wrong and {right} right; saved numbers that it lacked or gave to other edits: {wrong[:1]}")
