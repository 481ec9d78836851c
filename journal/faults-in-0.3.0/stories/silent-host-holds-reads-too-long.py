"""With the host frozen, `hearth unread` takes 16 s, and `read` of a private channel and `reports` take 6 s.

L33: "Unconfirmed after 3 seconds (0.5 when long out of reach), it answers from what is held, as stale."
Cause: reads have no single deadline, as writes have. Each visits the group and then a private log, with 3 s for each (crates/hearth-home/src/views/posts.rs
`read`, views/reports.rs, web/badges.rs), and `list_unread` then waits 10 s more for pages though the view is unconfirmed. CONTROL=1 does not pause the node.
"""
from rig import *

with Rig(nodes=1, shards=1).init() as rig:
    ann, bob = rig.home("ann"), rig.home("bob")
    group = ann.found()
    bob.join(group)
    ann.saved(group, "create_role", spec=dict(name="staff", rank=1, permissions=[]))
    ann.saved(group, "create_channel", name="back", role="staff")
    until(lambda: not ann.read(group, "back")["stale"], 30, "the private channel")
    bob.saved(group, "report", post=bob.post(group, "hello")["uri"], reason="why")
    until(lambda: ann.api("list-reports", group=group)["reports"], 30, "the report")
    os.environ.get("CONTROL") or rig.nodes[0].pause()
    took = {}

    def run(*words):
        began = now()
        ann.cli(*words)
        took[words[0]] = round(now() - began, 1)
    runs = [threading.Thread(target=run, args=it) for it in [("read", group, "back"), ("reports", group), ("unread", group)]]
    [it.start() for it in runs], [it.join() for it in runs]
    finding(max(took.values()) < 5, f"seconds to an answer: {took}")
