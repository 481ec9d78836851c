"""Another program (a backup with sqlite3, a database browser) holds a read transaction on home.db. Reads and retractions should go on."""
from rig import *
import sqlite3
with Rig() as rig:
    rig.init()
    ann, bob = rig.home("ann"), rig.home("bob")
    group = bob.found(); ann.join(group)
    post = ann.post(group, "mine"); other = bob.post(group, "regretted"); ann.read(group)
    if not os.environ.get("CONTROL"):
        db = sqlite3.connect(f"file:{ann.dir}/home.db?mode=ro", uri=True, isolation_level=None)
        db.execute("BEGIN"); db.execute("SELECT count(*) FROM edits").fetchall()
    bob.saved(group, "retract", post=other["uri"])
    t = now(); r = ann.cli("read", group); took = now() - t
    print("read", round(took, 1), r.get("stale"), [p["text"] for p in r.get("posts", [])])
    t = now(); e = ann.cli("retract", post["uri"])
    finding(took < 10 and e.get("status") == "saved", f"a read took {took:.0f} s; a retraction took {now() - t:.0f} s and says {e.get('status') or e}")
