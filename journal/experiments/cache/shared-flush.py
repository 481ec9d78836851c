"""A hundred members of one personal server keep posting in three groups. Another's flush must end within its usual five seconds."""
import random, threading, time
from concurrent.futures import ThreadPoolExecutor
from rig import Rig, finding, mark, now
from wire import Api

with Rig(shards=2) as rig:
    home = rig.init().home("shared")
    groups, me, names, stop = [home.found() for _ in range(3)], home.me()["did"], [f"m{n}" for n in range(100)], threading.Event()

    def save(api: Api, who: str, group: str, change: dict[str, object], wait_ms: int = 30_000) -> None:
        api("settle", who, edits=[api("write", who, group=group, change=change)["edits"][0]["id"]], wait_ms=wait_ms)

    def post() -> dict[str, object]:
        return {"post": {"channel": "general", "text": mark(), "files": []}}

    def add(name: str) -> None:
        (api := Api(home.dir))("add-member", name=name, origin="new")
        for group in groups:
            save(api, name, group, {"join": {}})

    def chatter() -> None:
        api = Api(home.dir)
        while not stop.wait(0.02):
            save(api, random.choice(names), random.choice(groups), post(), 0)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add, names))
        chats, took = [pool.submit(chatter) for _ in range(4)], []
        for _ in range(3):
            time.sleep(7), save(own := Api(home.dir), me, groups[0], post())
            began = now()
            own("pay-texts", me, wait_ms=40_000), took.append(round(now() - began, 1))
        stop.set(), [chat.result() for chat in chats]
    finding(max(took) < 5, f"the flushes took {took} s")
