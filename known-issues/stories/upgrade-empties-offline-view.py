"""Ann's server holds 700 posts with their texts, in a view that is marked as an earlier release's. She is online for a while, and then goes offline.
She must still read what she held. CONTROL=1: the view is left as this build saved it."""
import hashlib, sqlite3
from rig import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, bob = map(rig.home, ["ann", "bob"])
    group = bob.found()
    ann.join(group)
    bob.state([bob.post(group, f"post {n}", wait=0) for n in range(700)][-1], 30)
    texts = lambda: sum(it["text"] is not None for it in ann.read(group)["posts"])
    until(lambda: texts() == 700, 20, "Ann has them all")
    time.sleep(2), ann.kill(signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        with contextlib.closing(sqlite3.connect(pathlib.Path(ann.dir, "home.db"))) as db, db:
            [(slot, size, held)] = db.execute("SELECT slot, size, bytes FROM views JOIN slots USING (slot)")
            view = held[32:size].replace(b"knows_seals\xf5", b"knows_seals\xf4")
            db.execute("UPDATE slots SET bytes = ? WHERE slot = ?", (hashlib.sha256(view).digest() + view + held[size:], slot))
    ann.restart()
    assert texts() == 700
    ann.restart(*rig.servers()), time.sleep(15), ann.kill(signal.SIGTERM), ann.restart()
    finding(texts() == 700, f"offline, Ann reads {texts()} of 700 texts")
