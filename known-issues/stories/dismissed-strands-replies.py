"""Bob replies to Cy, and Dee replies to Bob. A restore loses all three, and Cy is away. Bob dismisses his lost reply. Then Cy returns, so nothing is away.
Dee's reply must get a verdict. CONTROL=1: Bob dismisses nothing."""
from rig import *
with Rig() as rig:
    rig.init()
    ann, bob, cy, dee = map(rig.home, ["ann", "bob", "cy", "dee"])
    group = ann.found()
    for home in bob, cy, dee:
        home.join(group)
    rig.backup()
    parent = cy.post(group, "a question")["uri"]
    until(lambda: bob.shown(group, parent), 10)
    reply = bob.post(group, "an answer", parent=parent)
    until(lambda: dee.shown(group, reply["uri"]), 10)
    hers = dee.post(group, "thanks", parent=reply["uri"])
    time.sleep(2), cy.kill(), rig.restore()
    until(lambda: bob.state(reply)["status"] == "lost", 70, "it is lost")
    if not os.environ.get("CONTROL"):
        bob.api("dismiss", edit=reply["id"])
    time.sleep(2), cy.start()
    until(lambda: ann.shown(group, parent), 30, "Cy's post is back")
    decided = lambda: dee.state(hers)["status"] in ("saved", "rejected")
    print("by itself:", until(decided, 60))
    dee.kill(), dee.start()
    until(decided, 20)
    print([(e["action"], e["status"], e["reason"]) for e in bob.cli("outbox")["edits"]])
    finding(decided(), f"with everyone back, Bob's reply is {bob.state(reply)['status']}, and Dee's is {dee.state(hers)['status']}: {dee.state(hers)['message']}")
