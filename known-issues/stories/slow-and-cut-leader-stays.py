"""Three nodes. The leader's line to one follower comes to take 3 s each way, and then its line to the other goes silent. Those two are sound, and quick to each other.

The group must go on, as it does if both lines are slow, or both are silent. CONTROL=1 makes both slow.
"""
from rig import *
from wire import *
import asyncio
class Net:
    """Every link between nodes goes through here. `delay[a, b]` is the seconds that bytes from node a to node b take. None holds them."""
    def __init__(self, rig, *flags, zones=None):
        self.delay, self.loop = {}, asyncio.new_event_loop()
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
                while (delay := self.delay.get(way, 0)) is None or now() < came + delay:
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


def leaders(node):
    token = (node.dir / "credentials/admin.token").read_text().strip()
    return {s["shard"]: s["leader"] for s in request(node.admin, "GET", "/status", headers={"authorization": "Bearer " + token})["shards"]}


with Rig(shards=1) as rig:
    net, root = Net(rig), someone()
    group, channels = Client(rig.servers()[0]).found(root, "g")
    time.sleep(4)
    slow, done = leaders(rig.nodes[0])["0"], []
    a, b = [n.number for n in rig.nodes if n.number != slow]

    def send(address):
        client = Client(address)
        while True:
            body = text_body(mark())
            run = root.seal(group, [edit({"post": {"channel": channels[0], "content": content(body)}})])
            try:
                client.send("submit", {"runs": [{"token": 1, "run": run, "bodies": [{"edit": 0, "bytes": body}]}]})
                if "saved" in client.wait("answers")["runs"][0]["outcome"].get("answers", [{}])[0]:
                    done.append(now())
            except OSError:
                return
            time.sleep(0.3)

    for address in rig.servers():
        threading.Thread(target=send, args=(address,), daemon=True).start()
    for step in range(41):
        net.between([slow], [a], 3 * step / 40), time.sleep(0.2)
    for step in range(41):
        net.between([slow], [b], 3 * step / 40 if os.environ.get("CONTROL") else None), time.sleep(0.2)
    time.sleep(10)
    before = len(done)
    time.sleep(35)
    finding(len(done) > before, f"{len(done) - before} posts were saved in 35 s; the leader was {slow}, and is now {leaders(rig.nodes[a - 1])['0']}")
