"""A bot resumes from far back over the local API and stalls for 35 s. Each text must come, or it must be told that it skipped."""
from rig import *
from wire import *
with Rig(nodes=1) as rig:
    rig.init()
    ann, client, bot = someone(), Client(rig.servers()[0]), rig.home("bot")
    group, (channel,) = client.found(ann, "g")
    N=int(os.environ.get("N",3000))
    client.post(ann, group, channel, [f"{n} " + "x" * int(os.environ.get("SIZE",9000)) for n in range(N)])
    at = bot.contact()
    link = http.client.HTTPConnection(at["address"], timeout=60)
    link.request("POST", "/api/follow", json.dumps({"group": base32(group), "after": 0}), {"authorization": "Bearer " + at["token"]})
    lines = []
    for it in map(json.loads, link.getresponse()):
        lines.append(it)
        if len(lines) == 10: time.sleep(45)
        if it.get("stale") is False: break
    texts = sum(bool(it.get("text")) for it in lines)
    finding(texts == N, f"{texts} of {N} texts; {[(it['event'], it.get('seq')) for it in lines if it['event'] != 'entry']}")
