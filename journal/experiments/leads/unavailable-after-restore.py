"""Four owners stay connected through a restore. Once all are back, no fresh read may call a post of theirs unavailable."""
from rig import *
with Rig() as rig:
    rig.init()
    relay = rig.relay()
    ways = [[node.address] for node in rig.nodes] + [[relay.address]]
    owners = [rig.home(f"owner-{n}", *way) for n, way in enumerate(ways)]
    readers = [rig.home(f"reader-{n}", *ways[n]) for n in (1, 3)]
    group = owners[0].found(public=random.random() < .5)
    [home.join(group) for home in owners[1:] + readers]
    def write() -> None:
        for owner, n in itertools.product(owners, range(30)):
            owner.post(group, mark(), wait=30 * (n == 29), uncached=n % 5 == 0)
    write(), rig.backup(), write()
    [home.kill() for home in readers[:random.randrange(3)]]
    rig.restore()
    [home.start() for home in readers if not home.p]
    began, back, wrong, whole = now(), None, [], 0
    while now() < began + 6:
        if not back and all(it.heard_of_loss() and not it.read(group, limit=1)["stale"] for it in owners):
            back = now()
        for home in readers + owners:
            with contextlib.suppress(Refused):
                read = home.read(group)
                count = sum(post["status"] == "unavailable" for post in read["posts"])
                whole += sum(bool(post.get("text")) for post in read["posts"]) == 240
                if back and count and not read["stale"]:
                    wrong.append((home.name, round(now() - back, 1), count))
        time.sleep(.2)
    finding(not wrong and whole > 0, f"owners back after {back - began:.1f} s; {whole} whole reads; {len(wrong)} wrong: {wrong[:4]} {wrong[-2:]}")
