"""After the backup Ann, in two groups: unbans Eve and bans her again; gives Bob a role and takes it. All is saved.
The operator restores and replaces the signing key, and Ann returns. Her last word must prevail in each. CONTROL=1: the key is not replaced."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, bob, eve = map(rig.home, ["ann", "bob", "eve"])
    bans, roles = ann.found(public=False), ann.found()
    secret, her, him = mark(), eve.me()["did"], bob.me()["did"]
    def do(*words):
        assert (said := ann.cli(*words, "--wait", "20")).get("status") == "saved", said
    eve.join(bans), bob.join(roles)
    do("ban", bans, her), do("role", "create", roles, "mod", "--permissions", "ban")
    rig.backup()
    do("unban", bans, her), do("ban", bans, her), ann.post(bans, secret)
    do("role", "give", roles, "mod", him), do("role", "take", roles, "mod", him)
    time.sleep(2), ann.kill()
    rig.restore()
    if not os.environ.get("CONTROL"):
        rig.op("replace-key", f"--authority={rig.base}/authority")
    ann.start(), time.sleep(5)
    until(lambda: not ann.pending() and "Nothing is sealed" in rig.op("seals"), 40)
    print(rig.op("seals"), [(e["action"], e["status"], e["seq"], e["reason"]) for e in ann.cli("outbox")["edits"]][6:])
    eve.write(bans, "join", 10)
    reads = lambda group: until(lambda: secret in [p["text"] for p in eve.read(group)["posts"]], 5)
    wrong = {"banned Eve rejoins and reads a later post": reads(bans),
             "Bob can ban": bob.write(roles, "ban", 10, member=her, on=True)["status"] == "saved"}
    finding(not any(wrong.values()), "; ".join(k for k in wrong if wrong[k]) or "her last word prevails in both")
