"""A personal server's memory and disk writes with many groups, of which a few are much busier than the rest."""
import os, random, sys, time
from rig import Rig, now
from wire import Api, Client, base32, someone

GROUPS, POSTS = 500, int(sys.argv[1]) if sys.argv[1:] else 600_000

def counts(pid: int) -> str:
    field = lambda file, name: int(open(f"/proc/{pid}/{file}").read().split(name)[1].split()[0])
    return field("status", "VmRSS:") // 1024, field("status", "VmHWM:") // 1024, field("io", "\nwrite_bytes:")

with Rig(nodes=1) as rig:
    member = rig.init().home("member")
    writer, groups = Client(rig.nodes[0].address), []
    for number in range(GROUPS):
        me = someone()
        group, (channel,) = writer.found(me, f"group {number}")
        member.saved(base32(group), "join")
        groups.append((me, group, channel))
    time.sleep(12)
    print("empty: %d MiB, peak %d MiB, %d bytes written" % counts(member.p.pid), flush=True)
    weights, began = [1 / (rank + 10) for rank in range(GROUPS)], now()
    for chosen in random.Random(1).choices(groups, weights, k=POSTS // 200):
        writer.post(*chosen, [os.urandom(75).hex()] * 200)
    time.sleep(5)
    print(f"after {POSTS} posts in {now() - began:.0f} s: %d MiB, peak %d MiB, %d bytes written" % counts(member.p.pid), flush=True)
    before, cpu, began = counts(member.p.pid)[2], member.cpu(), now()
    for chosen in random.Random(2).choices(groups, weights, k=100):
        writer.post(*chosen, [os.urandom(75).hex()])
        time.sleep(0.2)
    took = now() - began
    print(f"five posts a second: {(counts(member.p.pid)[2] - before) / took / 1e3:.0f} kB/s written, {(member.cpu() - cpu) / took * 100:.1f}% of a core")
    for _, group, _ in groups[:3]:
        assert all(post["text"] for post in member.read(base32(group), limit=1000)["posts"])
    member.kill(15)
    began = now()
    member.start()
    print(f"started again in {now() - began:.1f} s: %d MiB, peak %d MiB, %d bytes written" % counts(member.p.pid), os.path.getsize(member.dir / "home.db") >> 20, "MiB on disk")
