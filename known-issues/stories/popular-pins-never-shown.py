"""No fault. A group of 20,600 has one list of 100 short pinned posts, each with a thumb from 33 members. Over time 21 spammers, who joined at
different times and never reacted, were banned with --hide-posts.

`pins --list` must give the list ("room for about 500"). CONTROL=1 bans without hiding.
"""
from rig import *
from wire import Client, someone, base32, edit
PINS, MEMBERS = int(os.environ.get("PINS", 100)), int(os.environ.get("MEMBERS", 20600))
with Rig(nodes=1, shards=1) as rig:
    rig.init()
    owner, client = someone(), Client(rig.nodes[0].address)
    group, (channel,) = client.found(owner, "g")
    people = [someone() for _ in range(MEMBERS)]
    for at in range(0, MEMBERS, 32):
        runs = {n: it.seal(group, [edit({"join": {}})]) for n, it in enumerate(people[at:at + 32])}
        while runs:
            client.send("submit", {"runs": [{"token": n, "run": run, "bodies": []} for n, run in runs.items()]})
            answers = []
            while len(answers) < len(runs):
                answers += client.wait("answers")["runs"]
            runs = {it["token"]: runs[it["token"]] for it in answers if "saved" not in it["outcome"].get("answers", [{}])[0]}
            time.sleep(0.05 * bool(runs))
    posts = client.post(owner, group, channel, [f"news-{n}-end" for n in range(PINS)])
    client.saved(owner, group, [{"pin": {"list": "pinned", "post": post}} for post in posts])
    for giver in people[:33]:
        client.saved(giver, group, [{"react": {"post": post, "emoji": "yes", "on": True}} for post in posts])
    for spammer in people[50::1024]:
        ban = {"ban": {"member": spammer.author, "on": True}} if os.environ.get("CONTROL") else {"banAndHide": {"member": spammer.author}}
        client.saved(owner, group, [ban])
    reader = rig.home("reader")
    reader.join(base32(group))
    tries = [reader.cli("pins", base32(group), "--list", "pinned") for _ in range(4)]
    got = [(it["stale"], len(it["lists"][0]["posts"]), it["lists"][0]["missing"]) for it in tries]
    finding(got[-1] == (False, PINS, 0), f"four tries of `pins --list` give (stale, posts, missing) = {got}")
