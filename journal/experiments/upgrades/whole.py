"""Upgrades a three-node host of one release by the changelog's steps, and compares all that it held.

    PYTHONPATH=known-issues/stories/lib HEARTH=NEW_PROGRAM whole.py OLD_PROGRAM OLD_TYPESCRIPT_EXAMPLE
"""
import re
from concurrent.futures import ThreadPoolExecutor
import rig as lib
from rig import *

new, old, example = os.path.abspath(lib.HEARTH), *sys.argv[1:]
FILE = random.Random(1).randbytes(150_000).hex().encode()


def step(words):
    print(f"{now() - began:5.0f} s  {words}", flush=True)


def fresh(home, group):
    return until(lambda: not (read := home.read(group))["stale"] and read, 60, f"{home.name} reads")


def posts(home, group):
    return [(p["seq"], p["uri"], p["status"], p["text"], p["reactions"]) for p in fresh(home, group)["posts"]]


def texts(home, group):
    return [p[3] for p in posts(home, group)]


def roots(home, group, *flags):
    audit = until(lambda: (it := home.cli("audit", group, *flags)).get("sound") and not it.get("stale") and it, 60, "a sound audit")
    return {key: audit[key] for key in ("seq", "logRoot", "stateRoot")}


def first_indexes(node):
    return [s["replica"]["firstIndex"] for s in request(node.admin, "GET", "/status")["shards"] if s["shard"] != "catalog"]


def main_job(writer, reader, group):
    post = writer.post(group, text := mark())
    assert post["status"] == "saved", post
    until(lambda: text in texts(reader, group), 60, "the post is shown")
    writer.saved(group, "retract", post=post["uri"])
    until(lambda: reader.shown(group, post["uri"])["status"] == "retracted", 60, "the post is hidden")


with Rig(shards=2, flags=["--log-mib=1"]) as rig:
    began, lib.HEARTH = now(), old
    rig.init()
    relay = rig.relay()
    services = [relay]
    if "follow" in rig.run("cluster", "--help"):
        services.append(Proc(rig, "follow", None, ["cluster", "follow", rig.dir / "following", f"--config={rig.nodes[0].dir}/config.toml"]))
        services[-1].start()
    ann, bob = rig.home("ann"), rig.home("bob", relay.address)
    groups = public, private = ann.found(), ann.found(public=False)
    phone = ann.pair(rig.home("phone"))
    for group in groups:
        bob.join(group)
        kept, gone, attached = ann.post(group, "kept"), bob.post(group, "retracted"), ann.post(group, "a file", file=FILE)
        ann.saved(group, "revise", post=kept["uri"], text="kept, and revised")
        bob.saved(group, "retract", post=gone["uri"])
        assert bob.cli("react", kept["uri"], "👍", "--group", group, "--wait", 30)["status"] == "saved"
    while not all(max(first_indexes(node)) > 10 for node in rig.nodes):
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: (ann, bob)[n % 2].post(groups[n // 2 % 2], mark()), range(1000)))
        time.sleep(5)
    step(f"the logs begin at {[first_indexes(node) for node in rig.nodes]}")
    for group in groups:
        until(lambda: all(p[2] != "unavailable" for p in posts(ann, group)), 60, "every text is there")
        fresh(phone, group)
    before = [(roots(ann, group), posts(ann, group)) for group in groups]
    phrase = ann.cli("key", "phrase")["phrase"]
    ann.restart(), phone.restart()
    queued = {home: [home.post(group, f"{home.name} {n}", wait=0) for n in range(20) for group in groups] for home in (ann, phone)}
    queued[phone].append(phone.write(private, "retract", post=kept["uri"]))
    time.sleep(3)
    for home in (ann, phone, bob):
        home.kill(signal.SIGTERM)
    step(f"the release holds {[it['seq'] for it, _ in before]} entries")

    rig.backup()
    for process in rig.nodes + services:
        process.kill(signal.SIGTERM)
    lib.HEARTH = new
    for log in rig.dir.glob("*.log"):
        log.rename(log.with_suffix(".old"))
    for node in rig.nodes:
        config = node.dir / "config.toml"
        config.write_text(re.sub(r"(body|attachment)_cache_mib = 4096\n", "", config.read_text()))
    rig.boot()
    for process in services:
        process.start()
    rig.op("replace-key", "--exposed=nothing", f"--authority={rig.base}/authority")
    rig.op("backup", rig.dir / "new.backup")
    step("the host is upgraded")

    # No author is online, so nothing can be made good from elsewhere.
    for server in [*rig.nodes, relay]:
        reader = rig.home(f"reader-{server.name}", server.address)
        assert "error" not in reader.cli("account", "recover", stdin=phrase)
        for group, (root, shown) in zip(groups, before):
            assert roots(reader, group) == root
            until(lambda: posts(reader, group) == shown, 30, f"the same posts from {server.name}")
        saved = reader.cli("save", attached["uri"], reader.dir / "saved", "--group", private)
        assert (reader.dir / "saved").read_bytes() == FILE, saved
        if server is not relay:
            reader.kill()
    step("each node and the relay give the same numbers, roots, texts and file")

    lib.HEARTH = old
    bob.start()
    newcomer = rig.home("newcomer")
    for group in groups:
        newcomer.join(group)
        main_job(bob, newcomer, group), main_job(newcomer, reader, group), main_job(reader, bob, group)
    own = newcomer.found()
    step("the release's personal servers post, read and retract")
    subprocess.run(["npm", "install", "--silent", "--no-save", "--no-audit", "--no-fund"], cwd=example, check=True)
    subprocess.run(["npm", "start", "--silent", "--", f"http://{rig.nodes[0].address}", own], cwd=example, check=True, timeout=120)
    step("its TypeScript example works")

    lib.HEARTH = new
    bob.kill(signal.SIGTERM), newcomer.kill(), reader.kill()
    ann.restart(*rig.servers()), phone.restart(relay.address), bob.start()
    for home, edits in queued.items():
        assert all(home.state(edit, 60)["status"] == "saved" for edit in edits), home.pending()
    for group, (_, shown) in zip(groups, before):
        standing = [p for p in shown if p[1] != kept["uri"]]
        for home in (ann, phone, bob):
            until(lambda: [p for p in posts(home, group) if p[1] != kept["uri"]][: len(standing)] == standing, 60, f"{home.name} has the old posts")
            for name in ("ann", "phone"):
                sent = [f"{name} {n}" for n in range(20)]
                until(lambda: [it for it in texts(home, group) if it in sent] == sent, 60, "the queued posts, once and in order")
        roots(bob, group)
    assert bob.shown(private, kept["uri"])["status"] == "retracted"
    step("the upgraded personal servers are whole, and their queues are saved in order")
    assert len(services) == 1 or rig.backup_catches_up(60)
    errors = [line for log in rig.dir.glob("*.log") for line in log.read_text().splitlines() if "ERROR" in line or "panicked" in line]
    assert not errors, errors

    for process in (ann, phone, bob, *services):
        process.kill()
    rig.restore()
    reader = rig.home("after-the-restore")
    reader.cli("account", "recover", stdin=phrase)
    assert [roots(reader, group) for group in groups] == [root for root, _ in before]
    finding(True, "all opens whole, and the release's backup restores to the same roots")
