"""A client sends names and a reaction that are only a zero-width space. Blank names and reactions are refused (A23). CONTROL=1 sends a plain space."""
from rig import *
from wire import *
blank = " " if os.environ.get("CONTROL") else "\u200b"
with Rig(shards=1) as rig:
    rig.init()
    client, owner = Client(rig.nodes[0].address), someone()
    group, (channel,) = client.found(owner, "kiln")
    [post] = client.post(owner, group, channel, ["hello"])
    tries = {"channel": {"createChannel": {"name": blank}}, "role": {"createRole": {"spec": {"name": blank, "rank": 1, "permissions": []}}}, "list": {"pin": {"list": blank, "post": post}},
             "reaction": {"react": {"post": post, "emoji": blank, "on": True}}, "display name": {"setName": {"name": blank}}}
    outcomes = {what: client.submit(owner, group, [action])[1] for what, action in tries.items()}
    print(outcomes)
    saved = [what for what, o in outcomes.items() if "saved" in o.get("answers", [{}])[0]]
    finding(not saved, f"saved with a blank name: {saved or 'nothing'}")
