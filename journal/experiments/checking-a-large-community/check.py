"""Compares answers with the model of fill.py, on its community. The arguments name the stages."""
import unicodedata
from common import *
rig, relay, g, ann, mod, holder, out, crowd, staff, posts = pickle.loads(STATE.read_bytes())
os.environ["KEEP"] = "1"
rig.hosts = itertools.count(100)
rng = random.Random(2)
fold = lambda s: "".join(c for c in unicodedata.normalize("NFD", s.lower()) if not unicodedata.combining(c))
everyone = [ann, mod, holder, out, *crowd]
OPEN = ("general", "kiln", "market")

def add(m: Member, channel: str, text: str, parent: str | None = None) -> str:
    edit = m.saved(g, "post", channel=channel, text=text, parent=parent)
    posts[edit["uri"]] = dict(channel=channel, text=text, parent=parent, by=m, seq=edit["seq"], bot=False, status="available", revised=False, likes=set())
    return edit["uri"]

def same(got: dict) -> bool:
    p = posts[got["uri"]]
    if p["status"] != "available":
        return got["status"] == p["status"] and got["text"] is None
    return (got["status"], got["text"], got["author"], got["name"], got["seq"], got.get("bot", False), got["revised"], sum(r["count"] for r in got["reactions"])) == (
        "available", p["text"], p["by"].did, p["by"].name, p["seq"], p["bot"], p["revised"], len(p["likes"]))

def ordered(keep: Callable[[dict], Any]) -> list[str]:
    return sorted((u for u, p in posts.items() if keep(p)), key=lambda u: posts[u]["seq"])

def read(m: Member, channels: Iterable[str]) -> None:
    for channel in channels:
        got, before = [], None
        while True:
            page = m.api("read", "read 10,000", group=g, channel=channel, limit=10000, before=before)
            say(not page["stale"], "a fresh read")
            got, before = page["posts"] + got, page["before"]
            if before is None:
                break
        say([p["uri"] for p in got] == ordered(lambda p: p["channel"] == channel), f"{m.account} reads {channel} in order")
        bad = [p for p in got if not same(p)]
        say(not bad, f"{m.account} reads {channel}", (len(bad), bad[:1], bad and posts[bad[0]["uri"]]))

def search(m: Member, query: str, keep: Callable[[dict], Any], kind: str, channels: Iterable[str] = OPEN) -> None:
    got, before = [], None
    while True:
        page = m.api("search", f"search: {kind}" if not got else "search: a later 1,000", group=g, query=query, before=before, limit=1000 if got else 50)
        say(page["coverage"]["complete"] and not page["unshown"] and not page["stale"], f"{query} is complete", {**page, "posts": 0})
        got, before = got + page["posts"], page["before"]
        if before is None:
            break
    want = ordered(lambda p: p["status"] == "available" and p["channel"] in channels and keep(p))[::-1]
    COUNTS["searches"] += 1
    say([p["uri"] for p in got] == want and all(same(p) and p["channel"] == posts[p["uri"]]["channel"] for p in got), f"{m.account} searches {query}", (len(got), len(want)))

def index(m: Member, query: str = "k0001x") -> None:
    began = now()
    until(lambda: m.api("search", "search: while indexing", group=g, query=query)["coverage"]["complete"], 90, "indexed")
    note(m.account, "indexed", query, f"in {now() - began:.1f} s")

def reads() -> None:
    index(out), read(out, OPEN), read(holder, ["back"])
    for m in (out, holder):
        index(m)
        for _ in range(8):
            a, b, c = [f"k{rng.randint(*r):04}x" for r in ((20, 60), (3000, 8999), (3, 30))]
            who = rng.choice(crowd)
            search(m, a, lambda p: a in p["text"], "a common word")
            search(m, b, lambda p: b in p["text"], "a rare word")
            search(m, f"{a} {c}", lambda p: a in p["text"] and c in p["text"], "two words")
            search(m, f"{a} in:kiln in:market", lambda p: a in p["text"], "in:", ("kiln", "market"))
            search(m, f'k0 from:"{who.name}"', lambda p: p["by"] is who and "k0" in p["text"], "from: a name")
            search(m, f"k0 from:{who.did}", lambda p: p["by"] is who and "k0" in p["text"], "from: a DID")
        search(m, f"{c} from:иван", lambda p: c in p["text"] and "Иван" in p["by"].name, "from: a name")
        for query, part in (("glazing", "glaz"), ("CAFE", "cafe"), ("窯", "窯"), ("zzsecret", "zzsecret"), ("qj", "qj")):
            search(m, query, lambda p: part in fold(p["text"]), "odd")
    index(holder, "k0001x in:back")
    for w in ("zzsecret", "k0033x", "k0500x"):
        search(holder, f"{w} in:back", lambda p: w in p["text"], "private", ["back"])
    kids = collections.defaultdict(list)
    for u, p in posts.items():
        kids[p["parent"]].append(u)
    below = lambda u: [d for k in kids.get(u, []) for d in (k, *below(k))]
    fresh = staff[3]
    for u in rng.sample(list(posts), 150) + rng.sample(ordered(lambda p: p["status"] != "available"), 30):
        got = attempt(lambda: fresh.api("get-post", post=u))
        say("post" in got and same(got["post"]), "get-post", got)
    roots = [u for u in kids if u and not posts[u]["parent"]]
    for u in sorted(roots, key=lambda u: -len(kids[u]))[:10] + rng.sample(roots, 30):
        got, after = [], None
        while True:
            page = fresh.api("get-thread", post=u, after=after)
            got, after = got + page["replies"], page["after"]
            if after is None:
                break
        want = sorted(below(u), key=lambda u: posts[u]["seq"])
        say([p["uri"] for p in got] == want and all(map(same, got)), "a thread", (len(got), len(want), [posts[x]["status"] for x in set(want) ^ {p["uri"] for p in got}]))
    for query in ("chloe", "FAM01", "иван", "明", "fam199x", "nobody", "bjorn fam07"):
        got = out.api("find-members", group=g, query=query, limit=10000)["members"]
        want = {m.did for m in everyone if all(any(w.startswith(q) for w in fold(m.name).split()) for q in fold(query).split())}
        say({m["did"] for m in got} == want, f"find-members {query}", (len(got), len(want)))
    for u in rng.sample(ordered(lambda p: p["status"] == "available" and p["channel"] in OPEN), 10):
        say(same(out.cli("show", u)["post"]) and same(out.cli("thread", u)["post"]), "show and thread")
        w = posts[u]["text"].split()[0]
        want = ordered(lambda p: w in p["text"] and p["status"] == "available" and p["channel"] in OPEN)[::-1][:50]
        say([p["uri"] for p in out.cli("search", g, w)["posts"]] == want, "hearth search")
        say(len(out.cli("members", g, "--find", "fam012x")["members"]) == 10, "hearth members --find")
        say("channels" in out.cli("unread", g), "hearth unread")

def announcements() -> None:
    ann.saved(g, "create_channel", name="news")
    ann.saved(g, "limit_channel", channel="news", read_only=True)
    ann.saved(g, "create_channel", name="lobby")
    readers = [holder, out, *staff[10:20], *crowd[-10:]]
    each(lambda m: m.api("list-unread", "list-unread: first", group=g), readers, 4)
    for text in ("@everyone fair", "@staff rota", "plain", "x@everyonex"):
        add(mod, "news", text)
    gone = add(ann, "news", "@everyone oops")
    ann.saved(g, "retract", post=gone)
    posts[gone]["status"] = "retracted"
    say(crowd[0].settle(crowd[0].write(g, "post", channel="news", text="no"))["reason"] == "read_only", "read-only")
    add(crowd[500], "lobby", "@everyone @staff unentitled"), add(crowd[500], "lobby", "hi @Outson"), add(ann, "back", "@everyone zzsecret")
    def look(m: Member, announces: bool) -> None:
        inside = m is holder or m in staff
        for level in ("all", "muted", "mentions"):
            m.api("set-notify", group=g, channel="news", level=level)
            got = {c["name"]: c for c in m.api("list-unread", group=g)["channels"]}
            mentions = (1 + inside) * announces
            say([got["news"][k] for k in ("level", "posts", "mentions", "alerts")] == [level, 4, mentions, dict(all=4, muted=0, mentions=mentions)[level]], "news", got["news"])
            say((got["lobby"]["posts"], got["lobby"]["mentions"]) == (2, int(m is out)), "lobby", got["lobby"])
            say(("back" in got) == inside and (not inside or got["back"]["mentions"] >= 1), "back's badge", got.get("back"))
        if m in (holder, out):
            say(all(got[c]["mentions"] == 0 and got[c]["posts"] >= 100 for c in OPEN), "unentitled @everyone", got)
    each(lambda m: look(m, True), readers, 2)
    ann.saved(g, "assign_role", role="mods", member=mod.did, on=False)
    each(lambda m: look(m, False), readers[:4], 2)
    ann.saved(g, "assign_role", role="mods", member=mod.did, on=True)
    out.cli("channel", "notify", g, "news", "muted")
    say([c["level"] for c in out.cli("unread", g)["channels"] if c["name"] == "news"] == ["muted"], "hearth channel notify")

def shut(m: Member, needle: str, uri: str) -> None:
    log = next(c["log"] for c in ann.api("show-group", group=g)["channels"] if c["name"] == "back")
    calls = [("read", dict(channel="back", limit=99)), ("search", dict(query="k0001x in:back")), ("search", dict(query=needle[:-1])), ("get-post", dict(post=uri)), ("get-thread", dict(post=uri)), ("list-reports", {}), ("list-unread", {}), ("list-audit", dict(limit=99))]
    said = each(lambda c: attempt(lambda: m.api(c[1], f"outsider's calls", group=c[0], **c[2])), [(x, *c) for x in (g, log) for c in calls])
    say(needle not in json.dumps(said), f"LEAK to {m.account}", [s for s in said if needle in json.dumps(s)])

def moderation() -> None:
    targets = rng.sample(ordered(lambda p: p["status"] == "available" and p["channel"] in OPEN), 150)
    made = each(lambda it: attempt(lambda: it[0].saved(g, "report", post=it[1], reason=f"zzreport {it[0].account}")), zip(crowd[1000:], targets), 8)
    say(all("uri" in e for e in made), "reports are taken", [e for e in made if "uri" not in e])
    want = {e["uri"]: (u, f"zzreport {m.account}", m.name) for e, m, u in zip(made, crowd[1000:], targets) if "uri" in e}
    def listed(m: Member) -> dict:
        got, before = {}, None
        while True:
            page = m.api("list-reports", group=g, before=before)
            got |= {r["uri"]: (r["post"], r["reason"], r["name"]) for r in page["reports"]}
            if (before := page["before"]) is None:
                return got
    say(listed(mod) == want == listed(ann), "reports")
    for uri in list(want)[:20]:
        mod.saved(g, "hide", post=uri, on=True)
        del want[uri]
    say(listed(mod) == want == listed(ann), "closed reports")
    say("zzreport" in json.dumps(mod.cli("reports", g)), "hearth reports")
    secret = ordered(lambda p: p["channel"] == "back" and p["status"] == "available")[-1]
    for m in (out, holder, crowd[1000], crowd[1500]):
        shut(m, "zzreport", made[-1]["uri"])
    for m in (out, mod, crowd[1000], crowd[1001], crowd[1004]):
        shut(m, "zzsecret", secret)
    for m in (out, mod, *crowd[4:8]):
        say(not rig.on_disk("zzsecret", m.home.dir), f"LEAK on {m.home.name}'s disk")
    say(not rig.on_disk("zzreport", out.home.dir) + rig.on_disk("zzreport", holder.home.dir) and rig.on_disk("zzsecret", holder.home.dir), "reports on disk")
    with load():
        losers = staff[-8:]
        each(lambda m: m.api("read", "read 50", group=g, channel="back", limit=50), losers)
        for n, m in enumerate(losers):
            if n == 4:
                rig.nodes[1].kill()
            change, fields = [("ban", dict(on=True)), ("remove", {}), ("ban_and_hide", {}), ("assign_role", dict(role="staff", on=False))][n % 4]
            reason = {} if n % 4 == 3 else dict(reason=f"reason {n}")
            ann.saved(g, change, member=m.did, **fields, **reason)
            if change == "ban_and_hide":
                [p.update(status="hidden") for p in posts.values() if p["by"] is m and p["status"] == "available"]
                [p["likes"].discard(m.did) for p in posts.values()]
            uri = add(holder, "back", f"k0001x later{n}zz")
            say(holder.api("get-post", "get-post under load", post=uri)["post"]["text"].endswith("zz"), "a holder reads")
            shut(m, f"later{n}zz", uri)
            say(until(lambda: m.api("get-reason", group=g)["reason"] == reason.get("reason"), 10), f"reason for {change}")
        rig.nodes[1].start()
        mod.saved(g, "timeout", member=out.did, lasts_ms=3000, reason="cool off")
        say(until(lambda: "cool off" in json.dumps(out.cli("why", g)), 3), "hearth why")
    say(crowd[900].api("get-reason", group=g)["reason"] is None, "no reason")
    read(holder, [*OPEN, "back"])
    for w in ("k0011x", "k0002x"):
        index(out)
        search(out, w, lambda p: w in p["text"], "after bans")
    index(holder, "k0001x in:back")
    search(holder, "zzsecret in:back", lambda p: "zzsecret" in p["text"], "after bans", ["back"])

@contextlib.contextmanager
def load() -> Any:
    """24 members post as fast as each post is saved."""
    stop, began, count = threading.Event(), now(), len(posts)
    made = {}
    def post(m: Member) -> None:
        while not stop.is_set():
            edit = m.settle(m.api("write", "write under load", group=g, change=dict(post=dict(channel="market", text="load k0011x")))["edits"][0])
            say(edit["status"] == "saved", "a post under load", edit)
            made[edit["uri"]] = dict(channel="market", text="load k0011x", parent=None, by=m, seq=edit["seq"], bot=False, status="available", revised=False, likes=set())
    threads = [threading.Thread(target=post, args=(m,)) for m in crowd[1200:1224]]
    [it.start() for it in threads]
    try:
        yield
    finally:
        stop.set()
        [it.join() for it in threads]
        posts.update(made)
        note(f"load: {len(made)} posts in {now() - began:.0f} s")

def lookups() -> None:
    """Replies and reactions to old posts, on new servers that have read only the newest."""
    pair = [Member(rig.home(n, relay.address), n, n) for n in ("inside", "outside")]
    for m in pair:
        m.saved(g, "join"), m.saved(g, "set_name", name=m.name)
    ann.saved(g, "assign_role", role="staff", member=pair[0].did, on=True)
    until(lambda: pair[0].api("read", "read 50", group=g, channel="back", limit=50), 20, "back")
    old = ordered(lambda p: p["status"] == "available" and p["channel"] == "general")[:25000]
    def tries(stage: str, uris: list[str]) -> list:
        edits = []
        for m in pair:
            ends = collections.Counter()
            for n, uri in enumerate(uris):
                change = [dict(react=dict(post=uri, emoji="🔥", on=True)), dict(post=dict(channel="general", text="re", parent=uri))][n % 2]
                got = attempt(lambda: m.api("write", f"lookup {stage}, {m.account}", group=g, change=change))
                ends[next(iter(change)), got.get("refused", "taken")[:45]] += 1
                edits += [(m, dict(e, change=change)) for e in got.get("edits", [])]
            note(stage, m.account, dict(ends))
        return edits
    edits = tries("quiet", rng.sample(old, 20))
    with load():
        edits += tries("load", rng.sample(old, 60))
        for proc in (*rig.nodes, relay):
            proc.pause()
            waking = threading.Timer(3, proc.resume)
            waking.start()
            edits += tries(f"load, {proc.name} hangs for 3 s", rng.sample(old, 6))
            waking.join()
            time.sleep(1)
    newest = [[p["uri"] for p in m.api("read", "read 50", group=g, channel="general", limit=50)["posts"] if p["status"] == "available"] for m in pair][0]
    relay.kill()
    edits += tries("offline, held", newest[:4]) + tries("offline, not held", rng.sample(old, 4))
    note(pair[0].cli("react", old[7], "👍", "--group", g), pair[1].cli("--wait", "0", "react", old[7], "👍", "--group", g))
    [m.home.restart(relay.address) for m in pair]
    edits += tries("offline after a restart, held", newest[4:8])
    relay.start()
    ends = [m.settle(e) for m, e in edits]
    for (m, edit), end in zip(edits, ends):
        if reply := edit["change"].get("post"):
            posts[end["uri"]] = dict(reply, by=m, seq=end["seq"], bot=False, status="available", revised=False, likes=set())
        else:
            posts[edit["change"]["react"]["post"]]["likes"].add(m.did)
    say(all(e["status"] == "saved" and e["group"] == g for e in ends), "each that was taken is saved in the group", [e for e in ends if e["status"] != "saved"])

def browser() -> None:
    channels = {c["name"]: c for c in ann.api("show-group", group=g)["channels"]}
    def link(channel: str, at: int) -> tuple[str, str]:
        c, uris = channels[channel], ordered(lambda p: p["channel"] == channel)
        at = next(n for n in range(at, len(uris)) if posts[uris[n]]["status"] == "available")
        return f"https://elsewhere.invalid/#group={c.get('log') or g}&channel={c['id']}&at={at}", posts[uris[at]]["text"]
    (public, public_text), (private, private_text) = link("general", 12345), link("back", 1234)
    add(ann, "kiln", f"old link {public}"), add(ann, "kiln", f"staff link {private}"), add(mod, "kiln", "rooms #market #back")
    add(ann, "kiln", "| cone | heat |\n|---|---|\n| six | <b>1222</b> \\|\\| |"), add(ann, "kiln", "it was ||the butler|| again")
    add(ann, "kiln", "quoting", add(ann, "kiln", "ending ||rosebud||"))
    add(ann, "kiln", "| a | b |\n|---|---|\n| <b>c</b> | *d* |"), add(ann, "kiln", "| who | did |\n|---|---|\n| he | ||a butler|| |")
    beep = crowd[0].saved(g, "post", token=crowd[0].api("create-token", name="b2", group=g)["token"], channel="kiln", text="beep")
    posts[beep["uri"]] = dict(channel="kiln", text="beep", parent=None, by=crowd[0], seq=beep["seq"], bot=True, status="available", revised=False, likes=set())
    plan = dict(group=g, kiln=channels["kiln"]["id"], publicText=public_text, privateText=private_text, links=[m.api("web-link")["link"] for m in (holder, out)])
    subprocess.run(["node", pathlib.Path(__file__).with_name("browser.mjs"), json.dumps(plan)], timeout=150)

def links() -> None:
    """Follows the link that `browser` posted, in new tabs, and says where each ends."""
    kiln = next(c["id"] for c in ann.api("show-group", group=g)["channels"] if c["name"] == "kiln")
    text = next(posts[u]["text"] for u in ordered(lambda p: p["channel"] == "general")[12345:] if posts[u]["status"] == "available")
    plan = dict(group=g, kiln=kiln, text=text, links=[m.api("web-link")["link"] for m in (out, mod, crowd[4])])
    subprocess.run(["node", pathlib.Path(__file__).with_name("links.mjs"), json.dumps(plan)], timeout=50)

with rig:
    rig.boot(), relay.start()
    each(lambda p: p.start(), [p for p in rig.procs if isinstance(p, Home)])
    until(lambda: all(not m.api("read", "read 50", group=g, channel="general", limit=50)["stale"] for m in (ann, mod, holder, out, *crowd[:8])), 90, "all are back")
    TIMES.clear()
    for stage in sys.argv[1:]:
        note(stage)
        try:
            globals()[stage]()
        except Exception:
            say(False, stage, "stopped")
            traceback.print_exc()
    note("peak MiB", {p.name: p.peak_mib() for p in rig.procs if p.p})
    report()
    for proc in reversed(rig.procs):
        proc.kill(signal.SIGTERM)
    rig.hosts = None
    STATE.write_bytes(pickle.dumps((rig, relay, g, ann, mod, holder, out, crowd, staff, posts)))
