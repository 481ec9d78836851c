"""A `--group` token's post is dropped, and answered with another program's edit, if that program has put the group's id and a space before the same `once`.

A68: such a token "has its own values of `once`"; local-api.md: they are "apart from those of other groups' tokens and of unlimited ones".
Cause: `confine` (crates/hearth-home/src/web/confining.rs) only rewrites the key to "GROUP KEY", which any program for several groups may well use itself.
CONTROL=1 has the other program join them with a colon.
"""
from rig import *

with Rig(nodes=1, shards=1).init() as rig:
    ann = rig.home("ann")
    group = ann.found()

    def post(token, once, text):
        body = dict(group=group, once=once, change=dict(post=dict(channel="general", text=text)))
        assert ann.state(request(ann.contact()["address"], "POST", "/api/write", body, {"authorization": "Bearer " + token})["edits"][0], 20)["status"] == "saved"
    post(ann.api("create-token", name="weather")["token"], group + (":" if os.environ.get("CONTROL") else " ") + "2027-01-10", "rain")
    post(ann.api("create-token", name="rota", group=group)["token"], "2027-01-10", "Bob cooks")
    texts = [it["text"] for it in ann.read(group)["posts"]]
    finding(texts == ["rain", "Bob cooks"], f"both bots were told `saved`, and the group has {texts}")
