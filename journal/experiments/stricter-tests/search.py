"""`search-repeats`, which prints the share of a core in each span of 5 s, and the search's progress."""
import random, time
from rig import Rig, finding, now, until
from wire import Api, Tab

RECORDS, WORDS = 2500, 300  # as much text as 50,000 posts of 15 words, and quicker to make
words = ["".join(random.choices("абвгдежзиклмнопрстй", k=5)) for _ in range(5000)]

with Rig(nodes=1) as rig:
    rig.init()
    member = rig.home("member")
    group, api = member.found(), Api(member.dir)
    for _ in range(RECORDS):
        api("write", group=group, change={"post": dict(channel="general", text=" ".join(random.choices(words, k=WORDS)))})
    until(lambda: not member.pending(), 30, "the posts are saved")
    time.sleep(3)
    tab, place = Tab(member.cli("web")["link"]), f"group={group}&page=search&q=zzzz"
    tab.look(place)
    for _ in range(8):
        before, began = member.cpu(), now()
        while now() - began < 5:
            tab.look(place)
        print(f"{(member.cpu() - before) / (now() - began):.0%}", {k: v for k, v in api("search", group=group, query="zzzz").items() if k != "posts"})
