"""A personal server erases a retracted post, although a relay leaves the retraction out of a poll's summary.

Eight members each have a post in a group so busy that their servers set it aside. Each retracts the post from another device. A mock relay takes `own`
and `witness` out of every summary in `#heads`. A server asks for a signed summary at a random time within two minutes, so the story waits only until the
first has erased its text with nobody looking. The others then open the group, and must erase theirs and show no text. PATIENT=1 waits for all eight.

Promises: B9; docs/protocol/polls.md, "Signed summaries".

CONTROL=1 has the relay leave nothing out, and all eight must erase their texts with nobody looking.
"""
from plain_home import *
from wire import *

IS_CONTROL, IS_PATIENT = bool(os.environ.get("CONTROL")), bool(os.environ.get("PATIENT"))
MEMBERS = 8


class Relay:
    """Passes on all between one personal server and a node, but for what it leaves out."""
    def __init__(self, node):
        self.address, self.is_aside, self.own = f"{rig.net}.{next(rig.hosts)}:7700", False, set()
        server = socket.create_server((self.address.split(":")[0], 7700))
        threading.Thread(target=self.serve, args=(server, node), daemon=True).start()

    def serve(self, server, node):
        while True:
            with contextlib.suppress(OSError):
                near, far = server.accept()[0], socket.create_connection((node.address.split(":")[0], 7700))
                for args in (self.up(near), far), (self.down(far.makefile("rb")), near):
                    threading.Thread(target=self.pipe, args=args, daemon=True).start()

    def pipe(self, chunks, sink):
        with contextlib.suppress(OSError):
            for chunk in chunks:
                sink.sendall(chunk)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def up(self, source):
        return iter(lambda: source.recv(65536), b"")

    def down(self, source):
        while (line := source.readline()).strip():
            yield line
        yield line
        while len(head := source.read(2)) == 2:
            size = head[1] if head[1] < 126 else int.from_bytes(source.read(2 if head[1] == 126 else 8))
            if len(data := source.read(size)) < size:
                return
            n = len(data := self.change(data))
            yield head[:1] + (bytes([n]) if n < 126 else struct.pack(">BH", 126, n) if n < 65536 else struct.pack(">BQ", 127, n)) + data

    def change(self, data):
        header = encode({"op": 1, "t": "#heads"})
        if not data.startswith(header):
            return data
        heads = decode(data.removeprefix(header))
        for summary in heads.get("summaries", []):
            self.is_aside = True
            self.own.update(summary.pop("own", []))
            summary.pop("witness", None)
        return data if IS_CONTROL else header + encode(heads)


def has_erased(home):
    return not rig.on_disk(home.text, home.dir)


with Rig(nodes=1) as rig:
    rig.init()
    writer, owner = Client(rig.nodes[0].address), someone()
    group_id, [channel] = writer.found(owner, "Saltmarsh")
    group, homes, other = base32(group_id), [], rig.home("other")
    for number in range(MEMBERS):
        relay = Relay(rig.nodes[0])
        home = plain_home(rig, f"member{number}", relay.address)
        home.join(group)
        home.relay, home.text = relay, mark()
        home.uri = home.saved(group, "post", channel="general", text=home.text)["uri"]
        other.api("add-member", name=home.name, origin={"phrase": home.api("show-phrase")["phrase"]})
        homes.append(home)
    other.kill()

    def flood():
        writer.post(owner, group_id, channel, [secrets.token_hex(30_000) for _ in range(2)])
        return all(home.relay.is_aside for home in homes)
    until(flood, 60, "every server sets the group aside")
    assert not any(map(has_erased, homes)), "set-up: each server has its own text"

    other.start()
    api = Api(other.dir)
    for home in homes:
        [sent] = api("write", home.name, group=group, change={"retract": {"post": home.uri}})["edits"]
        [home.retraction] = api("settle", home.name, edits=[sent["id"]], wait_ms=30_000)["edits"]
        assert home.retraction["status"] == "saved", f"set-up: {home.retraction}"
    other.kill()
    until(lambda: all(home.retraction["seq"] in home.relay.own or has_erased(home) for home in homes), 30, "the relay has met each retraction")
    fooled = [home for home in homes if home.retraction["seq"] in home.relay.own]
    assert fooled, "set-up: a poll's summary has named a retraction"

    enough = all if IS_CONTROL or IS_PATIENT else any
    needs_no_look = until(lambda: enough(map(has_erased, fooled)), 130)
    unasked = sum(map(has_erased, homes))

    def is_right(home):
        view = home.read(group, limit=MEMBERS, before=MEMBERS)
        shown = [post.get("text") for post in view["posts"]]
        return not view["stale"] and shown == [None] * MEMBERS and has_erased(home) and not home.api("list-records", group=group)["records"]
    are_right = bool(until(lambda: all([is_right(home) for home in homes]), 20))
    finding(needs_no_look and are_right, f"{unasked} of {MEMBERS} servers had erased their texts with nobody looking; all are right after a look: {are_right}")
