"""Bob pages through `group find` while someone else founds private groups. No public group may be listed twice. CONTROL=1 founds none meanwhile."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, bob = rig.home("ann"), rig.home("bob")
    public, listed, more = [ann.found() for _ in range(20)], [], []
    while True:
        page = bob.cli("group", "find", "--limit", 5, *more)
        listed += [row["group"] for row in page["groups"]]
        if page.get("cursor") is None or len(listed) > 60:
            break
        more = ["--cursor", page["cursor"]]
        for _ in range(0 if os.environ.get("CONTROL") else 4):
            ann.found(public=False)
    finding(sorted(listed) == sorted(public), f"{len(listed)} rows for {len(set(listed))} of 20 public groups")
