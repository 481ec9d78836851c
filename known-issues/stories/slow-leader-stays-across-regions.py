"""Three nodes in three regions, 180 ms apart there and back. The leader's lines then become slow: 3 s each way, with nothing lost. The other two are sound, and the client knows all three.

The group must go on (docs/architecture.md: the leader gives way "if another replica would need at most 0.2 seconds"). CONTROL=1 cuts the leader off instead.
TRIP is the round trip between sound nodes, and DELAY the slow line's seconds each way.
"""
from rig import *
from wire import *
import asyncio
class Net:
    """Every link between nodes goes through here. `delay[a, b]` is the seconds that bytes from node a to node b take. None holds them."""
    def __init__(self, rig, *flags, zones=None):
        self.delay, self.burst, self.loop = {}, {}, asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        rig.nodes = [rig.node(n + 1) for n in range(rig.size)]
        self.numbers = {n.address.split(":")[0]: n.number for n in rig.nodes}
        for ip in self.numbers:
            asyncio.run_coroutine_threadsafe(asyncio.start_server(lambda r, w, ip=ip: self.serve(ip, r, w), ip, 7711), self.loop).result()
        rig.run("cluster", "init", f"--dir={rig.base}", f"--shards={rig.shards}", *flags, *(f"{n.spec},{n.address.split(':')[0]}:7711" + (f",zone={zones[n.number - 1]}" if zones else "") for n in rig.nodes))
        rig.boot()

    async def serve(self, ip, reader, writer):
        source = writer.get_extra_info("peername")[0]
        try:
            far_reader, far_writer = await asyncio.open_connection(ip, 7701, local_addr=(source, 0))
        except OSError:
            return writer.close()
        a, b = self.numbers.get(source), self.numbers[ip]
        await asyncio.gather(self.pipe((a, b), reader, far_writer), self.pipe((b, a), far_reader, writer))

    async def pipe(self, way, source, sink):
        line = asyncio.Queue()
        async def deliver():
            while True:
                came, data = await line.get()
                while (delay := self.delay.get(way, 0)) is None or self.open_until(way) < came + delay:
                    await asyncio.sleep(0.01)
                if not data or sink.is_closing():
                    return sink.close()
                sink.write(data)
        task = asyncio.create_task(deliver())
        with contextlib.suppress(OSError):
            while data := await source.read(65536):
                line.put_nowait((now(), data))
        line.put_nowait((now(), b""))
        await task

    def between(self, near, far, delay):
        for a in near:
            for b in far:
                self.delay[a, b] = self.delay[b, a] = delay

    def open_until(self, way):
        """With `burst[a, b]`, bytes come only once in so many seconds, as on a congested line."""
        return now() // self.burst[way] * self.burst[way] if way in self.burst else now()


def leader(node):
    token = (node.dir / "credentials/admin.token").read_text().strip()
    return next(s["leader"] for s in request(node.admin, "GET", "/status", headers={"authorization": "Bearer " + token})["shards"] if s["shard"] == "0")


with Rig(shards=1) as rig:
    net, way, delay = Net(rig), float(os.environ.get("TRIP", 0.18)) / 2, float(os.environ.get("DELAY", 3))
    ann = rig.home("ann")
    group = ann.found()
    net.between([1, 2, 3], [1, 2, 3], way), time.sleep(3)
    old = ann.post(group, "to be retracted")
    assert old["status"] == "saved"
    slow = leader(rig.nodes[0])
    sound = [n for n in rig.nodes if n.number != slow]
    for step in range(41):
        net.between([slow], [n.number for n in sound], None if os.environ.get("CONTROL") else max(way, delay * step / 40)), time.sleep(0.2)
    time.sleep(5)
    began, retraction = now(), ann.write(group, "retract", post=old["uri"])
    edits = [ann.post(group, f"post {n}", wait=12) for n in range(4)]
    saved, retracted = sum(ann.state(e)["status"] == "saved" for e in edits), ann.state(retraction)["status"]
    finding(saved == 4 and retracted == "saved", f"after {now() - began:.0f} s, {saved} of 4 posts are saved, and the retraction is {retracted}; the slow node still leads: {leader(sound[0]) == slow}")
