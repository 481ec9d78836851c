"""A bot resumes and stalls, while FAULT happens: outage, ban, restore or retract."""
from rig import *
from wire import *
for fault in ["outage", "ban", "restore", "retract"]:
  with Rig(nodes=1) as rig:
    rig.init()
    ann, client, bot = someone(), Client(rig.servers()[0]), rig.home("bot")
    group, (channel,) = client.found(ann, "g", public=False)
    bot.join(base32(group)); N = 2500
    ids = client.post(ann, group, channel, [f"{n} " + "x" * 5000 for n in range(N)])
    p = subprocess.Popen(["timeout", "40", HEARTH, "--home", bot.dir, "--json", "follow", base32(group), "--after", "0"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    lines = []
    for it in map(json.loads, p.stdout):
        lines.append(it)
        if len(lines) == 10:
            if fault == "outage": rig.nodes[0].kill(); threading.Timer(8, rig.nodes[0].start).start()
            if fault == "ban": client.saved(ann, group, [{"ban": {"member": bot.me()["did"], "on": True}}])
            if fault == "restore": rig.backup(), rig.restore()
            if fault == "retract":
                for at in range(100, N, 400): client.saved(ann, group, [{"retract": {"post": i}} for i in ids[at:at+400:2]])
            time.sleep(2)
        if it.get("stale") is False: break
    p.terminate()
    got = {int(it["text"].split()[0]) for it in lines if it.get("text")}
    print(fault, len(got), "even>=100:", sum(n >= 100 and n % 2 == 0 for n in got), [(it.get("event") or it["message"][-50:], it.get("seq")) for it in lines if it.get("event") not in ("entry","text")][:8], flush=True)
