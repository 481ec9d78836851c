"""After the nightly backup someone posts, and founds a group. The operator purges that post and suspends that group. Then the machines are lost, with every record of those directives.
`restore` asks, and the operator does as docs/backups.md says: "add --without-orders and give them again before you let clients in". Both commands are refused, since the restored host has
neither the post nor the group yet. Once clients are let in, both come back with their proofs, and the host serves the purged text and the suspended group's to anyone.

Promise: O26 and O27 with the remedy that docs/backups.md and docs/disasters.md give in their place; R26 ("never cached, fetched or served again"); O11.
Cause: crates/hearth-server/src/ops/admin/actions.rs. `order` refuses a purge unless `log_with` finds the post, and `carry_out` any directive unless the catalog lists the group. Neither
allows for an epoch that has lost them, though the book can hold such directives, and nothing overrides the check. The refusal ("check both") does not say that the post may yet return.

CONTROL=1 takes the backup after the post and the founding, and still before the directives.
"""
from rig import *

CONTROL = bool(os.environ.get("CONTROL"))

with Rig() as rig:
    ann = rig.init().home("ann")
    group, texts = ann.found(), (mark(), mark())
    harmless = ann.post(group, "harmless")
    CONTROL or rig.backup()
    post, other_group = ann.post(group, texts[0]), ann.found()
    other = ann.post(other_group, texts[1])
    CONTROL and rig.backup()
    shutil.copytree(rig.base / "authority", rig.dir / "safe")
    time.sleep(2)
    directives = ("purge", group, post["uri"]), ("suspend", other_group)
    for words in directives:
        rig.op(*words)

    for proc in ann, *rig.nodes:
        proc.kill()
    shutil.rmtree(rig.base), shutil.rmtree(os.environ["HEARTH_ORDERS"])
    rig.run("cluster", "restore", rig.dir / "host.backup", "--real", "--without-orders", f"--host-key={rig.dir}/safe/host.key", f"--dir={rig.base}", *(n.spec for n in rig.nodes))
    rig.boot()
    refusals = []
    for words in directives:
        try:
            rig.op(*words)
        except Refused as error:
            refusals.append(str(error).split("error: ")[-1])

    ann.start()
    reader = rig.home("reader")
    until(lambda: reader.shown(group, harmless["uri"])["text"], 60, "texts are back")
    shows = lambda where, it: bool(until(lambda: (reader.shown(where, it["uri"]) or {}).get("text") in texts, 10))
    shown = shows(group, post), shows(other_group, other)
    finding(not any(shown), f"a stranger reads the purged text: {shown[0]}, and the suspended group's: {shown[1]}; given again, the directives were refused: {refusals}")
