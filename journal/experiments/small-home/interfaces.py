"""Times the local API, the command line and the web app for a new member, and for one with many posts and groups."""
import multiprocessing, os, random, statistics, sys, time
from rig import Rig, now, until
from wire import Api, Client, Tab, base32, someone

POSTS, GROUPS = int(sys.argv[1]) if sys.argv[1:] else 60_000, 300
WORDS = ["".join(random.Random(n).choices("abcdefghilmnoprstu", k=6)) for n in range(5000)]

def text() -> str:
    return " ".join(random.choices(WORDS, k=20))

def write(job: tuple) -> None:
    folder, group, count = job
    api = Api(folder)
    for _ in range(count):
        assert api("write", group=group, change={"post": dict(channel="general", text=text())})["edits"]

def median_ms(work) -> float:
    took = []
    for _ in range(5):
        began = now()
        answer = work()
        took.append((now() - began) * 1e3)
        assert not (isinstance(answer, dict) and "error" in answer), answer
        time.sleep(0.11)
    return statistics.median(took)

def time_all(member, group: str) -> dict:
    api, name = Api(member.dir), member.api("show-group", group=group)["name"]
    post = lambda: api("write", group=group, change={"post": dict(channel="general", text="hello")})["edits"][0]
    saved = lambda edit: api("settle", edits=[edit["id"]], wait_ms=30000)
    uris = [saved(post())["edits"][0]["uri"] for _ in range(10)]
    change = lambda **what: saved(api("write", change=what)["edits"][0])
    def page(place: str):
        def look():
            return Tab(member.api("web-link")["link"]).look(place)
        return look
    works = {f"api {method}": lambda method=method, fields=fields: api(method, **fields) for method, fields in [
        ("status", {}), ("list-groups", {}), ("list-outbox", dict(limit=50)), ("list-devices", {}), ("list-retractions", {}), ("list-peers", {}),
        ("show-group", dict(group=group)), ("read", dict(group=group, channel="general", limit=50)), ("list-pins", dict(group=group)),
        ("list-members", {"group": group, "from": 0, "limit": 50}), ("list-audit", dict(group=group, limit=50)), ("export", {})]}
    works |= {
        "api list-outbox rejected": lambda: api("list-outbox", status="rejected", limit=50),
        "api list-outbox pending": lambda: api("list-outbox", status="pending", limit=50),
        "api read by name": lambda: api("read", group=name, channel="general", limit=50),
        "api post, saved": lambda: saved(post()),
        "api react, saved": lambda: change(react=dict(post=random.choice(uris), emoji="👍", on=True)),
        "api revise, saved": lambda: change(revise=dict(post=uris[0], text=text())),
        "api retract, saved": lambda: change(retract=dict(post=uris.pop())),
        "api rename, saved": lambda: saved(api("write", group=group, change=dict(set_name=dict(name=random.choice(WORDS))))["edits"][0]),
        "api ban, saved": lambda: saved(api("write", group=group, change=dict(ban=dict(member=member.me()["did"], on=False)))["edits"][0]),
    }
    works |= {"command " + words[0]: lambda words=words: member.cli(*words) for words in [
        ("status",), ("outbox",), ("read", group), ("post", group, "general", "hello"), ("group", "list")]}
    works |= {"web " + place: page(f"group={group}&page={place}" if place else f"group={group}") for place in
              ["", "groups", "outbox", "data", "records", "members", "settings", "search&q=zzzz", "search&q=" + WORDS[0]]}
    return {name: median_ms(work) for name, work in works.items()}

with Rig(nodes=1) as rig:
    member = rig.init().home("member")
    group = member.found()
    small = time_all(member, group)
    for number in range(GROUPS):
        member.saved(None, "found", profile=dict(name=f"group {number}", about="", public=False, open=True))
    with multiprocessing.get_context("fork").Pool(32) as pool:
        pool.map(write, [(member.dir, group, POSTS // 32)] * 32, 1)
        pool.close(), pool.join()
    until(lambda: not member.api("status")["pending"], 120, "all are saved")
    member.api("pay-texts", wait_ms=60000)
    large = time_all(member, group)
    for name in small:
        print(f"{name:32} {small[name]:8.1f} {large[name]:8.1f}")
