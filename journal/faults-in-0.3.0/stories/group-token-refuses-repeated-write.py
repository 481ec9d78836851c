"""A bot with a `--group` token repeats a reply with the same `once` while the host is slow, and is told 403 `forbidden` of a write that is saved.

L27: "A `write` with `once` is safe to repeat and returns the same edits". A68 refuses only requests about another group. A 403 tells the bot that nothing was
written, and examples/python/bot.py exits on it. The same write with a token that has no group is answered rightly.
Cause: `confine` (crates/hearth-home/src/web/confining.rs) looks for the parent before `once` is looked up, gives the host one second, and turns "no answer"
into `Forbidden`. A repeat also gets 403 for good once the group, named by its name, has been renamed. CONTROL=1 does not pause the node.
"""
from rig import *
from plain_home import plain_home

with Rig(nodes=1, shards=1).init() as rig:
    ann, bot = plain_home(rig, "ann"), plain_home(rig, "bot")
    group = ann.found()
    question = ann.post(group, "a question")
    for n in range(300):  # so that the question is not on the channel's last page
        last = ann.post(group, str(n), wait=0)
    assert ann.state(last, 60)["status"] == "saved"
    bot.saved(group, "join")
    token = bot.api("create-token", name="bot", group=group)["token"]
    body = dict(once="answer", change=dict(post=dict(channel="general", text="an answer", parent=question["uri"])))
    write = lambda: request(bot.contact()["address"], "POST", "/api/write", body, {"authorization": "Bearer " + token})["edits"][0]
    first = bot.state(until(write, 20, "the first write"), 20)
    assert first["status"] == "saved", "set-up"
    os.environ.get("CONTROL") or rig.nodes[0].pause()
    try:
        again = write()["id"]
    except Refused as refusal:
        again = str(refusal)[:60]
    finding(again == first["id"], f"the write is saved as entry {first['seq']}, and its repeat got: {again}")
