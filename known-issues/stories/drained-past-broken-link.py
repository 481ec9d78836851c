"""Four nodes, three replicas. One link is broken: that between node 1, where the operator works, and node 4. Node 4 runs, and is linked to nodes 2 and 3.
The operator drains node 4, is told that it "is drained, and can be stopped", and stops it. The member then retracts every post.

A node that runs is drained only once it has erased every text (docs/cluster.md#shrink). CONTROL=1 leaves the link whole. WAIT is the seconds before the stop.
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


with Rig(4, 6) as rig:
    net, ann = Net(rig), someone()
    asked, leaver = rig.nodes[0], rig.nodes[3]
    token = (asked.dir / "credentials/admin.token").read_text().strip()
    until(lambda: request(asked.admin, "GET", "/cluster", headers={"authorization": "Bearer " + token})["atRest"], 60, "rest")
    client, posts = Client(asked.address), {}
    for n in range(12):
        group, (channel,) = client.found(ann, f"g{n}")
        posts[group] = client.post(ann, group, channel, [mark() for _ in range(20)])
    time.sleep(3)
    def texts():
        found = subprocess.run(["grep", "-rahoE", "MK[0-9a-f]{24}", leaver.dir], capture_output=True, text=True, env={"LC_ALL": "C", "PATH": os.environ["PATH"]})
        return len(set(found.stdout.split()))
    before = texts()
    assert before
    if not os.environ.get("CONTROL"):
        net.between([1], [4], None)
    time.sleep(3)
    try:
        said = rig.op("drain", 4, node=asked, timeout=60).splitlines()[-1]
    except (Refused, subprocess.TimeoutExpired):
        finding(True, "the drain does not claim to be done")
    time.sleep(float(os.environ.get("WAIT", 0)))
    print(said, "Node 2 sees:", next(l for l in rig.op("status", node=rig.nodes[1]).splitlines() if l.startswith("4 "))[:24], flush=True)
    leaver.kill(signal.SIGTERM), net.delay.clear()
    for group, ids in posts.items():
        client.saved(ann, group, [{"retract": {"post": id}} for id in ids])
    left = texts()
    finding(not left, f"{left} of its {before} texts, all now retracted, are on the disk of a running node that was called drained")
