"""Members give a post 32 different reactions each, and are banned with their posts hidden, which frees the room. Then they are unbanned.
A post shows up to 32 different reactions (docs/protocol/rules.md, normative by A13). CONTROL=1 leaves out the unbans."""
from rig import *
from wire import *
with Rig(shards=1) as rig:
    rig.init()
    client, owner, members = Client(rig.nodes[0].address), someone(), [someone() for _ in range(16)]
    group, (channel,) = client.found(owner, "kiln")
    [post] = client.post(owner, group, channel, ["hello"])
    for n, member in enumerate(members):
        client.saved(member, group, [{"join": {}}] + [{"react": {"post": post, "emoji": f"r{n}x{k}", "on": True}} for k in range(32)])
        client.saved(owner, group, [{"banAndHide": {"member": member.author}}])
    if not os.environ.get("CONTROL"):
        client.saved(owner, group, [{"ban": {"member": m.author, "on": False}} for m in members])
    shown = len(client.call("getPosts", group=group, channel=0)[1]["posts"][0]["reactions"])
    finding(shown <= 32, f"the post shows {shown} different reactions")
