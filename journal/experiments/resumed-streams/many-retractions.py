"""A bot resumes and stalls. More posts are retracted meanwhile than its server remembers."""
from rig import *
from wire import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, client, bot = someone(), Client(rig.servers()[0]), rig.home("bot")
    group, (channel,) = client.found(ann, "g")
    ids = client.post(ann, group, channel, [f"{n} " + "x" * 500 for n in range(600)])
    p = subprocess.Popen([HEARTH, "--home", bot.dir, "--json", "follow", base32(group), "--after", "0"], stdout=subprocess.PIPE)
    lines = []
    for it in map(json.loads, p.stdout):
        lines.append(it)
        if len(lines) == 10:
            spam = client.post(ann, group, channel, ["spam"] * 17000)
            for at in range(0, 17000, 250): client.saved(ann, group, [{"retract": {"post": i}} for i in spam[at:at+250]])
            until(lambda: bot.read(base32(group), limit=1)["seq"] >= client.seq, 60)
        if len(lines) > 10 and it["seq"] >= client.seq: break
    p.kill()
    texts = sum("xxx" in (it.get("text") or "") for it in lines)
    finding(texts == 600 or any(it["event"] == "skipped" for it in lines), f"{texts} of 600 texts; {[(it['event'], it.get('seq')) for it in lines if it['event'] != 'entry']}")
