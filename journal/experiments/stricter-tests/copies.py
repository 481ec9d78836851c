"""Sends copies of rejected texts to a real node, and has the outside checker's `Decisions` judge the verdicts. It prints the complaints."""
from rig import *
from wire import *
from hearthcheck.check.decisions import Decisions
from hearthcheck.check.facts import Facts
from hearthcheck.check.replay import Replay
from hearthcheck.check.report import Promise, Report
from hearthcheck.history import Answer, Call, History
from hearthcheck.model.rules import Edit
with Rig(nodes=1, shards=1).init() as rig:
    client, history, owner, ann, bob = Client(rig.nodes[0].address), History(), someone(), someone(), someone()
    phone, laptop, group = ann.granting(os.urandom(32)), ann.granting(os.urandom(32)), NO_GROUP
    def send(device, body=None, first=None, **action):
        global group
        time.sleep(0.05)
        data = encode(present(created=time.time_ns() // 1000, nonce=first[-8:] if first else os.urandom(8), after=first, action=action))
        id, sent = edit_id(group, device.key, device.author, data), now()
        client.send("submit", {"runs": [{"token": 1, "run": device.seal(group, [data]), "bodies": [{"edit": 0, "bytes": body}] if body else []}]})
        answer = client.wait("answers")["runs"][0]["outcome"]["answers"][0]
        group = id[8:] if group == NO_GROUP else group
        history.edits.append(Edit(id, group, device.author, device.key, None, action, first))
        history.answers.append(Answer(id, "node", sent, now(), answer))
        print(*action, "copy" if first else "", answer)
        return id
    def post(device, first=None, body=text_body("a text")):
        return send(device, body, first, post={"channel": channel, "content": content(body)})
    send(owner, found={"host": client.hello["host"], "profile": {"name": "Choir", "about": "", "public": False, "open": True}})
    channel = send(owner, createChannel={"name": "general"})
    send(ann, join={}), send(bob, join={})
    send(owner, limitChannel={"channel": channel, "readOnly": True})
    one, two = post(laptop), post(laptop)
    send(owner, limitChannel={"channel": channel, "readOnly": False})
    send(phone, ban={"member": bob.author, "on": True})
    post(laptop), post(owner)
    post(laptop, one), post(laptop, one)  # The first is guarded, and the second is not.
    post(phone), post(laptop, two)  # Their author now knows.
    asked, output = now(), client.call("getLog", owner, group=group)[1]
    history.calls.append(Call("node", 0, group, None, None, asked, "getLog", {}, now(), output, None, final=True))
    facts = Facts(history, group, Report()); replay = Replay(facts); Decisions(facts, replay).plan(); replay.run()
    print("complaints:", [it.split(" ", 1)[1][:110] for it in facts.report.broken.get(Promise.RULES, [])])
