"""A private group. Mo's link drops for two seconds. He changes its About, and posts. Meanwhile Ann posts a lot, takes his role and makes the
group public. Mo's change, which kept it private, is rejected, so his post must not be sent: the group is public, and was so before his link came back.

CONTROL=1 keeps the link down for 11 s more, so that Mo's view is stale.
"""
from rig import *


class Line:
    """A line to a node, which can be cut, and brings 4 Mbit/s. It changes no bytes."""
    def __init__(self, ip, target):
        self.up, self.links, self.address = True, [], f"{ip}:7700"
        threading.Thread(target=self.serve, args=(socket.create_server((ip, 7700)), target.split(":")[0]), daemon=True).start()

    def serve(self, server, ip):
        while True:
            near = server.accept()[0]
            if not self.up:
                near.close()
                continue
            far = socket.create_connection((ip, 7700))
            self.links += [near, far]
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pipe, args=(source, sink, source is far), daemon=True).start()

    def pipe(self, source, sink, is_down):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                time.sleep(is_down * len(data) / 500_000)
                sink.sendall(data)

    def cut(self):
        self.up = False
        while self.links:
            with contextlib.suppress(OSError):
                self.links.pop().shutdown(socket.SHUT_RDWR)


with Rig(nodes=1) as rig:
    rig.init()
    line = Line(f"{rig.net}.200", rig.servers()[0])
    ann, mo, stranger = rig.home("ann"), rig.home("mo", line.address), rig.home("stranger")
    leaks, rounds = 0, 5
    for _ in range(rounds):
        group, secret = ann.found(public=False), mark()
        mo.join(group)
        ann.saved(group, "create_role", spec={"name": "mod", "rank": 1, "permissions": ["profile"]})
        ann.saved(group, "assign_role", role="mod", member=mo.me()["did"], on=True)
        time.sleep(0.5), mo.read(group)
        line.cut(), time.sleep(0.1)
        edits = [mo.write(group, "set_profile", about="Mondays"), mo.post(group, secret, wait=0)]
        ann.state([ann.post(group, secrets.token_hex(3500), wait=0) for _ in range(int(os.environ.get("POSTS", 150)))][-1], 20)
        ann.saved(group, "assign_role", role="mod", member=mo.me()["did"], on=False)
        opened = ann.saved(group, "set_profile", public=True)
        time.sleep(11 if os.environ.get("CONTROL") else 0)
        line.up = True
        edits = [mo.state(it, 20) for it in edits]
        seen = edits[-1]["status"] == "saved" and bool(until(lambda: secret in json.dumps(stranger.read(group, limit=5)), 10))
        leaks += seen
        print(f"public at {opened['seq']}:", [(it["status"], it["reason"] or it["seq"]) for it in edits], "a stranger reads it" * seen, flush=True)
    finding(not leaks, f"in {leaks} of {rounds} rounds a post behind a rejected change to private was sent to a public group, and a stranger read it")
