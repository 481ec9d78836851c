"""`moved-replica-drops-bodies`, which prints how long each reading took and every refusal. PAUSE slows each page by so many seconds."""
from rig import *
from wire import Client, someone
POSTS, SIZE = 6000, 500 if os.environ.get("CONTROL") else 50_000

def unavailable(node):
    reader, count, before, began, slowest = Client(node.address), 0, POSTS, now(), 0
    while before:
        asked = now()
        kind, reply = reader.call("getPosts", group=group, channel=0, before=before, limit=100)
        slowest = max(slowest, now() - asked)
        if kind == "problem":
            sys.exit(f"{node.name}, with {sum(bool(it.p) for it in rig.nodes)} nodes up, after {now() - began:.1f} s and {POSTS - before} posts: {reply}")
        time.sleep(float(os.environ.get("PAUSE", 0)))
        count, before = count + sum(post["status"] != "available" for post in reply["posts"]), before - len(reply["posts"])
    print(f"{node.name}, with {sum(bool(it.p) for it in rig.nodes)} nodes up: {now() - began:.1f} s, the slowest page {slowest:.1f} s")
    return count

with Rig(shards=1) as rig:
    rig.init()
    writer, me = Client(rig.nodes[0].address), someone()
    group, (channel,) = writer.found(me, "Long posts")
    for at in range(0, POSTS, 200):
        writer.post(me, group, channel, [f"{n} " + "x" * SIZE for n in range(at, at + 200)])
        time.sleep(0.4)
    assert unavailable(rig.nodes[0]) == 0, "set-up: all are cached"
    for old in list(rig.nodes):
        token, new = rig.op("token", f"--authority={rig.base}/authority").split()[-1], rig.node(old.number + 3)
        rig.run("cluster", "join", f"--token={token}", f"--dir={new.dir}", new.spec)
        rig.nodes.append(new), new.start(), rig.ready()
        rig.op("remove", old.number, node=new)
        rig.nodes.remove(old), old.kill(), shutil.rmtree(old.dir)
        time.sleep(5)
    lost = unavailable(rig.nodes[0])
    rig.nodes[0].kill(), rig.nodes[1].kill()
    lacking = unavailable(rig.nodes[2])
    finding(not lost and not lacking, f"{lost} of {POSTS} bodies are on no node any more; the newest replica lacks {lacking}")
