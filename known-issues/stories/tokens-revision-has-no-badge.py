"""A bot's token revises a post that its member wrote by hand, and the bot's words are shown with no badge, to readers and in `follow`.

A69: "Whatever a member's token posts has a bot badge and `"bot": true`".
Cause: `write` in crates/hearth-home/src/routes.rs marks only `Change::Post`, and a revision copies `bot` from the version before (writes/revising.rs).
CONTROL=1 has the token write the first version too.
"""
from rig import *

with Rig(nodes=1, shards=1).init() as rig:
    ann, bob = rig.home("ann"), rig.home("bob")
    group = ann.found()
    token = ann.api("create-token", name="bot", group=group)["token"]
    by_token = lambda **change: ann.state(request(ann.contact()["address"], "POST", "/api/write", dict(change=change), {"authorization": "Bearer " + token})["edits"][0], 20)
    post = by_token(post=dict(channel="general", text="first")) if os.environ.get("CONTROL") else ann.post(group, "first")
    try:
        assert by_token(revise=dict(post=post["uri"], text="a program's words"))["status"] == "saved"
    except Refused:
        finding(True, "the token may not revise a person's post")
    shown = bob.shown(group, post["uri"])
    finding(shown.get("bot") is True, f"a reader sees {shown['text']!r} with bot: {shown.get('bot')}")
