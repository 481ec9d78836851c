"""One of three nodes hears the others 7 s late, and in bursts half a second apart. A phone's revocation is acknowledged by another node. The phone then posts through the late node.

Its posts must be rejected (A25). CONTROL=1 leaves out the lag and the bursts.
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


with Rig(shards=6) as rig:
    net, root = Net(rig), someone()
    phone, writer = root.granting(os.urandom(32)), Client(rig.servers()[1])
    groups = [writer.found(root, f"group {n}") for n in range(12)]
    time.sleep(3)

    def send(client, device, group, action, body=None):
        client.token += 1
        made = edit(action)
        run = {"token": client.token, "run": device.seal(group, [made]), "bodies": [{"edit": 0, "bytes": body}] if body else []}
        client.send("submit", {"runs": [run]})
        return run

    def post(client, device, group, channels):
        body = text_body(mark())
        return send(client, device, group, {"post": {"channel": channels[0], "content": content(body)}}, body)

    if not os.environ.get("CONTROL"):
        for step in range(int(float(os.environ.get("LAG", 7)) * 20) + 1):
            net.delay[2, 1] = net.delay[3, 1] = step * 0.05
            time.sleep(0.1)
        net.burst[2, 1] = net.burst[3, 1] = float(os.environ.get("BURST", 0.5))
    time.sleep(3)
    # The revocation goes to a group that answers at once, so one that the late node does not lead.
    scout = Client(rig.servers()[1])
    tokens = {post(scout, root, *it)["token"]: it for it in groups}
    quick = tokens[next(r["token"] for _ in range(12) for r in scout.wait("answers")["runs"] if "answers" in r["outcome"])]
    writer, thief = Client(rig.servers()[1]), Client(rig.servers()[0])
    start = now()
    writer.saved(root, quick[0], [{"revokeKey": {"key": phone.key}}])
    print(f"the revocation is acknowledged as number {writer.seq} after {now() - start:.1f} s", flush=True)
    time.sleep(0.2)
    runs = [post(thief, phone, *it) for it in groups if it != quick]
    time.sleep(8)
    net.delay.clear(), net.burst.clear(), time.sleep(4)
    asker, verdicts = Client(rig.servers()[1]), []
    for run in runs:
        def verdict():
            asker.send("submit", {"runs": [run]})
            answer = asker.wait("answers")["runs"][0]["outcome"].get("answers", [{"retry": 0}])[0]
            return "retry" not in answer and answer
        verdicts.append(until(verdict, 30, "a verdict"))
    print([v.get("saved") or v["rejected"]["reason"] for v in verdicts])
    saved = sum("saved" in v for v in verdicts)
    finding(not saved, f"{saved} of {len(runs)} posts that the phone wrote after its revocation was acknowledged are saved")
