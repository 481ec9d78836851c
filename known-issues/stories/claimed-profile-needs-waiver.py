"""No proofs; Mo joins and is promoted after the backup, bans Eve; the owner then shuts the group. All return: the seal must end, with nothing leaked."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, mo, eve = homes = list(map(rig.home, ["ann", "mo", "eve"]))
    group, secret = ann.found(public=True, open=True), mark()
    eve.join(group)
    rig.backup()
    mo.join(group)
    ann.cli("role", "create", group, "mod", "--permissions", "ban"), ann.cli("role", "give", group, "mod", mo.me()["did"])
    ban = mo.saved(group, "ban", member=eve.me()["did"], on=True)
    ann.cli("group", "set", group, "--public", "false", "--open", "false")
    ann.post(group, secret)
    time.sleep(2), ann.kill(), mo.kill()
    rig.restore()
    rig.op("replace-key", f"--authority={rig.base}/authority")
    for home in ann, mo:
        home.start(), time.sleep(4)
    over = until(lambda: "Nothing is sealed" in rig.op("seals"), 60)
    print(rig.op("seals"))
    for h in ann, mo: print([(e["action"], e["status"], e["why"], e["reason"]) for e in h.cli("outbox")["edits"]])
    leaked = until(lambda: secret in [p["text"] for p in eve.read(group).get("posts", [])], 5)
    finding(over and not leaked, f"over {over} leaked {leaked}")
