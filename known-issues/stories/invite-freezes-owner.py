"""After a restore a moderator stays away, so Ann ends the seal, and the group takes writes. She asks for an invite, which waits for that moderator.
Her posts, her taking of a role and her making the group private must still go through. CONTROL=1: she asks for no invite."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, mo, cy = map(rig.home, ["ann", "mo", "cy"])
    group = ann.found(public=True)
    ann.cli("role", "create", group, "mod", "--permissions", "ban")
    for home in mo, cy:
        home.join(group), ann.cli("role", "give", group, "mod", home.me()["did"])
    rig.backup(), mo.kill(), rig.restore()
    until(lambda: ann.heard_of_loss() and cy.heard_of_loss(), 30, "they are back"), time.sleep(5)
    assert ann.cli("group", "unseal", group, "--wait", "20")["status"] == "saved"
    if not os.environ.get("CONTROL"):
        print("invite:", ann.cli("invite", "create", group).get("why"))
    ann.cli("post", group, "general", "We are back"), ann.cli("role", "take", group, "mod", cy.me()["did"]), ann.cli("group", "set", group, "--public", "false")
    stuck = lambda: [(e["action"], e["why"]) for e in ann.pending() if e["action"] != "createInvite"]
    until(lambda: not stuck(), 60)
    print("Cy's post:", cy.post(group, "hello")["status"])
    finding(not stuck(), f"still pending after 60 s in a group that takes writes: {stuck()}")
