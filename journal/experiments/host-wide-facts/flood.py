"""Revocations pour in through every node while Ann posts through every node; one node hears late."""
from net import *
from wire import *
with Rig(5, 4) as rig:
    net, ann = Net(rig), someone()
    client = Client(rig.servers()[0])
    groups = [client.found(ann, f"g{n}", public=n == 0) for n in range(6)]
    for n in range(1, 5): net.delay[n, 5] = .3
    end, waits, count, bad, tried = now() + 25, [], [0], [], [0]
    def flood(at):
        c = Client(at)
        while now() < end and not os.environ.get("CONTROL"):
            c.saved(someone(), groups[0][0], [{"join": {}}] + [{"revokeKey": {"key": os.urandom(32)}} for _ in range(50)]); count[0] += 50
    def post(at):
        c = Client(at)
        while now() < end:
            g, (ch,) = random.choice(groups); t = now(); c.post(ann, g, ch, ["x"] * 20); at == rig.servers()[4] or waits.append(now() - t)
    def thief():
        cs = [Client(at) for at in rig.servers()]
        while now() < end:
            phone, (g, (ch,)) = ann.granting(os.urandom(32)), random.choice(groups[1:])
            cs[0].saved(ann, groups[0][0], [{"revokeKey": {"key": phone.key}}]); body = text_body("t"); c = random.choice(cs[1:]); tried[0] += 1
            if tried[0] % 2 and c.call("getGroup", phone, group=g)[0] != "problem": bad.append("read")
            if "saved" in c.submit(phone, g, [{"post": {"channel": ch, "content": content(body)}}], [body])[1].get("answers", [{}])[0]: bad.append("post")
    ts = [threading.Thread(target=f, args=(at,)) for f in (flood, post) for at in rig.servers()] + [threading.Thread(target=thief)]
    [t.start() for t in ts], [t.join() for t in ts]; waits.sort()
    finding(not bad, f"{count} revocations; {len(bad)} of {tried} thieves served; {len(waits)} runs, median {waits[len(waits)//2]:.3f}, max {waits[-1]:.3f}")
