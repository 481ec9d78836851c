"""Bob follows a group through a relay that has just opened it, and asks for his own row, while the owner gives him a role. The relay's line is 100 ms long.
The reply is not stale, states an entry at which he had no role, and lists the role.

Promise: C10 (every member that is served is the log's at the number stated), Y1.
Cause: crates/hearth-server/src/door/roster.rs. `learn` takes rows as of the node's head, which may be past the feed's, and `row` gives them with only `since` checked against the
reply's number (feed/mirror/answers.rs, `own_row`). Roles and timeouts do not move `since`.

CONTROL=1 asks a node.
"""
from staff_room import *

with Rig(shards=1) as rig:
    rig.init()
    relay, ann, bob, link, wrong = rig.relay(*(far_from(rig, it, 0.05) for it in rig.nodes)), someone(), someone(), Client(rig.servers()[0]), []
    is_up(relay)
    delay = 0.6
    for n in range(16):
        group, _ = link.found(ann, f"club {n}")
        link.saved(bob, group, [{"join": {}}])
        (role,) = link.saved(ann, group, [{"createRole": {"spec": {"name": "mod", "rank": 1, "permissions": []}}}])
        reader = Client(rig.servers()[1] if os.environ.get("CONTROL") else relay.address)
        reader.send("follow", dict(group=group, after=link.seq - 1, bodies=False)), reader.wait("frame")
        for token in range(3):  # Nobody is looking at the group.
            reader.send("poll", dict(token=1000 + token, awake=[])), reader.wait("heads"), time.sleep(0.8)
        giver = threading.Timer(delay, link.saved, (ann, group, [{"assignRole": {"role": role, "member": bob.author, "on": True}}]))
        giver.start()
        reply = reader.call("getMembers", bob, group=group, did=bob.author, key=bob.key)[1]
        giver.join(), reader.s.close()
        if bool(reply["members"][0]["roles"]) != (reply["seq"] >= link.seq):
            wrong.append(f"the reply at {reply['seq']}, stale={reply['stale']}, lists the role that entry {link.seq} gave")
        else:  # Aims at the moment between the relay's confirmed head and its fetch of the members.
            delay += 0.03 if reply["seq"] >= link.seq else -0.03
    finding(not wrong, f"{len(wrong)} of 16 replies differ from the log {wrong[:1]}")
