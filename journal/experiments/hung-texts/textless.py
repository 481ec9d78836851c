"""A waiver frees only the revisions that it names, through a relay and across leaders' deaths."""
from rig import *
from wire import *
with Rig() as rig:
    rig.init(); relay = rig.relay(); rng = random.Random(85)
    d, other = someone(), someone()
    c = Client(rig.nodes[0].address)
    g, (ch,) = c.found(d, "t")
    bad, n = [], 0
    def send(run):
        for _ in range(100):
            try:
                c = Client(rng.choice([relay] + [x for x in rig.nodes if x.p]).address)
                c.send("submit", {"runs": [{"token": 1, **run}]})
                while not (p := c.wait("answers"))["runs"]: pass
                c.s.close(); o = p["runs"][0]["outcome"]
                if all(a.get("retry", {"why": "waiting"})["why"] == "waiting" for a in o.get("answers", [o])): return o
            except OSError: pass
            time.sleep(.1)
    for round in range(12):
        dead = rig.nodes[round % 3]
        c = Client(rig.nodes[(round + 1) % 3].address)
        for kind in "signed unsigned widened moved stranger".split():
            posts = c.post(d, g, ch, [mark() for _ in range(3)])
            bodies = [text_body(mark()) for _ in posts]
            edits = [edit({"revise": {"post": p, "replaces": p, "content": content(b)}}) for p, b in zip(posts, bodies)]
            ids = [edit_id(g, d.key, d.author, e) for e in edits]
            by = other if kind == "stranger" else d
            sig = by.sign("conditions", labelled("run", *ids), bytes([2, 0]))
            cond = present(textless={"widened": [0, 1], "moved": [1]}.get(kind, [0]), by=None if kind == "unsigned" else {"key": by.key, "sig": sig})
            if kind == "signed": dead.kill()
            run = {"run": d.seal(g, edits)}
            o = send({**run, "conditions": cond})
            got = [next(iter(a)) for a in o.get("answers", [])]
            if round == 0: print(kind, o)
            if [i for i, a in enumerate(got) if a == "saved"] != ([0] if kind == "signed" else []) or "rejected" in got: bad.append((kind, o))
            full = send({**run, "bodies": [{"edit": i, "bytes": b} for i, b in enumerate(bodies)]})
            if not all("saved" in a for a in full["answers"]) or kind == "signed" and full["answers"][0] != o["answers"][0]: bad.append((kind, "again", full))
            n += 1
        dead.start(); rig.ready()
    finding(not bad, f"{n} runs; {bad}")
