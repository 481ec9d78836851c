"""Fills a community of 2,000 members and 50,000 posts through the local API, and keeps it with its model."""
from common import *
os.environ["KEEP"] = "1"
rng = random.Random(1)
FIRST, LAST = "Ada Björn Chloé Dmitri Eun Farah Gus Hana Иван 明".split(), [f"Fam{n:03}x" for n in range(200)]
word = lambda: f"k{int(9000 ** rng.random()):04}x"
with Rig() as rig:
    rig.init()
    relay = rig.relay()
    ann = Member(rig.home("ann"), "ann", "Owner")
    mod, holder, out = [Member(rig.home(n, relay.address), n, n.title() + "son") for n in ("mod", "holder", "out")]
    homes = [rig.home(f"crowd{n}", *([relay.address] if n % 2 else [])) for n in range(8)]
    g = ann.saved(None, "found", profile=dict(name="Potters", about="", public=True, open=True))["group"]
    for name in ("kiln", "market"):
        ann.saved(g, "create_channel", name=name)
    ann.saved(g, "create_role", spec=dict(name="staff", rank=1, permissions=["pin"]))
    ann.saved(g, "create_role", spec=dict(name="mods", rank=9, permissions=["hide", "ban", "remove", "announce"]))
    ann.saved(g, "create_channel", name="back", role="staff")
    crowd = each(lambda n: Member(homes[n % 8], f"m{n}", f"{FIRST[n % 10]} {LAST[n // 10]}"), range(1996))
    note("accounts")
    each(lambda m: m.saved(g, "join"), [mod, holder, out, *crowd], 64)
    each(lambda m: m.saved(g, "set_name", name=m.name), [ann, mod, holder, out, *crowd], 64)
    staff = [m for n, m in enumerate(crowd) if n % 8 < 4][:200]
    each(lambda m: ann.saved(g, "assign_role", role="staff", member=m.did, on=True), [holder, *staff])
    ann.saved(g, "assign_role", role="mods", member=mod.did, on=True)
    note("joined")
    bots = {m.did: m.api("create-token", name="bot", group=g)["token"] for m in crowd[:40]}
    posts, refusals = {}, []
    def send(job: tuple) -> tuple | None:
        m, change, fields, token = job
        edit = attempt(lambda: m.write(g, change, token, **fields))
        if "refused" in edit:
            refusals.append((change, m in staff, edit["refused"]))
            return None
        return job, edit
    def batch(jobs: list) -> list:
        sent, mine = [it for it in each(send, jobs, 48) if it], collections.defaultdict(list)
        for job, edit in sent:
            mine[job[0]].append(edit["id"])
        ends = {e["id"]: e for es in each(lambda m: m.api("settle", edits=mine[m], wait_ms=60000)["edits"], mine) for e in es}
        bad = [e for e in ends.values() if e["status"] != "saved"]
        say(not bad, "all saved", (len(bad), bad[:1]))
        return [(job, ends[edit["id"]]) for job, edit in sent if ends[edit["id"]]["status"] == "saved"]
    text = lambda c: " ".join(word() for _ in range(rng.randint(3, 20))) + rng.choice([""] * 200 + [" glazed", " Glazing", " Café", " 窯元", " @everyone"]) + (" zzsecret" if c == "back" else "")
    while len(posts) < 50000:
        jobs, earlier = [], collections.defaultdict(list)
        for uri, p in posts.items():
            earlier[p["channel"]].append(uri)
        for _ in range(min(5000, 50000 - len(posts))):
            c = rng.choices(["general", "kiln", "market", "back"], [60, 20, 12, 8])[0]
            m = rng.choice(staff if c == "back" else crowd)
            parent = rng.choice(earlier[c][:5] if rng.random() < .1 else earlier[c]) if earlier[c] and rng.random() < .1 else None
            jobs.append((m, "post", dict(channel=c, text=text(c), parent=parent), bots.get(m.did, "")))
        for (m, _, fields, token), edit in batch(jobs):
            posts[edit["uri"]] = dict(fields, by=m, seq=edit["seq"], bot=bool(token), status="available", revised=False, likes=set())
        note(len(posts), "posts;", len(refusals), "refused", refusals[-1:])
    uris = list(posts)
    for (m, _, fields, _), _ in batch([(rng.choice(staff), "react", dict(post=u, emoji="👍", on=True), "") for u in rng.sample(uris, 2000)]):
        posts[fields["post"]]["likes"].add(m.did)
    some = rng.sample(uris, 1000)
    jobs = [(posts[u]["by"], "retract", dict(post=u), "") for u in some[:500]]
    jobs += [(posts[u]["by"], "revise", dict(post=u, text=text(posts[u]["channel"])), "") for u in some[500:900]]
    jobs += [(ann, "hide", dict(post=u, on=True), "") for u in some[900:]]
    for (_, change, fields, _), _ in batch(jobs):
        posts[fields["post"]].update(dict(text=fields["text"], revised=True) if change == "revise" else dict(status={"hide": "hidden", "retract": "retracted"}[change]))
    note("owed", each(lambda m: m.api("pay-texts", wait_ms=20000), crowd[:8]))
    note("refusals", collections.Counter((c, s, r[:50]) for c, s, r in refusals).most_common(5), len(refusals))
    note("peak MiB", {p.name: p.peak_mib() for p in rig.procs})
    report()
    for proc in reversed(rig.procs):
        proc.kill(signal.SIGTERM)
    rig.claim = rig.hosts = None
    STATE.write_bytes(pickle.dumps((rig, relay, g, ann, mod, holder, out, crowd, staff, posts)))
