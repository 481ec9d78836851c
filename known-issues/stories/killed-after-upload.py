"""Ann posts a photo every half second. All the host's nodes are killed (no power cut) just after the last, and start again. She stays online for 20 s more, and goes.
An upload stays owed until it is stored, so Bob must get every file. CONTROL=1: the kill comes 3 s later."""
from rig import *
how = signal.SIGTERM if os.environ.get("TERM_SIGNAL") else signal.SIGKILL
with Rig(nodes=int(os.environ.get("NODES", 3)), shards=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group, posts = bob.found(), []
    ann.join(group)
    for _ in range(3):
        for _ in range(2):
            time.sleep(0.5 + random.random() / 4)
            file = os.urandom(50_000)
            posts.append((ann.post(group, "a photo", file=file), file))
        time.sleep(3 if os.environ.get("CONTROL") else 0.12)
        [node.p.send_signal(how) for node in rig.nodes], [node.kill(how) for node in rig.nodes], rig.boot()
        assert ann.post(group, "back")["status"] == "saved"
    time.sleep(20), ann.kill()
    opens = lambda post, file: until(lambda: unblob(bob.api("get-attachment", group=group, post=post["uri"], file=0)["bytes"]) == file, 1)
    lost = [n for n, it in enumerate(posts, 1) if not opens(*it)]
    finding(not lost, f"Ann went offline 20 s after the last restart, and Bob cannot open files {lost} of {len(posts)}")
