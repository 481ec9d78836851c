"""One node's disk of texts hangs. Do its feeds still bring a retraction within 30 seconds?"""
from rig import *
from wire import *
def last_fed(feed, want, seconds):
    t0, last = now(), None
    with contextlib.suppress(TimeoutError):
        while last is None or last < want:
            name, p = feed.next(max(.01, t0 + seconds - now()))
            if name == "frame": last = decode(p["header"]["bytes"])["last"]
            if name in ("ended", "error"): return f"ended after {now() - t0:.1f} s: {p}"
    return f"{last} of {want} after {now() - t0:.1f} s"
with Rig() as rig:
    rig.init(); node = rig.nodes[2]; d = someone(); c = Client(rig.nodes[0].address)
    groups = {name: c.found(d, name) for name in ("live", "behind", "no-bodies")}
    old = {name: c.post(d, g, ch, [mark() for _ in range(5)]) for name, (g, (ch,)) in groups.items()}
    home = rig.home("home", node.address); g0 = base32(groups["behind"][0]); home.join(g0); home.kill()
    for g, (ch,) in groups.values(): c.post(d, g, ch, [mark() for _ in range(5)])
    time.sleep(8)
    node.kill(signal.SIGTERM); os.environ["LD_PRELOAD"] = os.environ["HUNG"]; node.start(); del os.environ["LD_PRELOAD"]
    rig.ready(); feeds = {}
    def follow(name, after, bodies):
        feeds[name] = Client(node.address); feeds[name].send("follow", {"group": groups[name][0], "after": after, "bodies": bodies})
    follow("live", c.seq, True); time.sleep(1)
    (node.dir / "data/bodies/hung").touch()
    follow("behind", 2, True), follow("no-bodies", 2, False); due = {}
    if os.environ.get("ALL"):  # The personal server knows every node, and meets the hung one first.
        [n.pause() for n in rig.nodes[:2]]; home.restart(*rig.servers()); time.sleep(1.5); [n.resume() for n in rig.nodes[:2]]
    else: home.start()
    for name, (g, (ch,)) in groups.items():
        c.post(d, g, ch, [mark()]); c.saved(d, g, [{"retract": {"post": old[name][0]}}]); due[name] = c.seq
    def watch_home():
        t0, seen = now(), None
        while now() < t0 + 40:
            with contextlib.suppress(Down, Refused):
                v = home.api("read", 15, group=g0, channel="general", limit=50)
                if (state := (v["seq"], v["stale"], v["posts"][0]["status"])) != seen: print(f"home at {now() - t0:.1f} s: {(seen := state)}", flush=True)
                if v["seq"] >= due["behind"]: break
            time.sleep(.5)
    threads = [threading.Thread(target=lambda n=n: print(n, last_fed(feeds[n], due[n], 40), flush=True)) for n in feeds] + [threading.Thread(target=watch_home)]
    [t.start() for t in threads], [t.join() for t in threads]
    print(node.address, [l[11:] for l in (rig.dir / "home.log").read_text().splitlines() if "connected to" in l])
