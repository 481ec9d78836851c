"""A personal server in a group that takes 4,000 posts a second: its cost while nobody looks, and a tab's opening of it."""
import multiprocessing, os, re, subprocess, time
from rig import Rig, now
from wire import Client, Tab, base32, someone

WRITERS, RUN, RATE = 2, 20, 4000

def write(address: str, group: bytes, channels: list[bytes]) -> None:
    client, authors = Client(address), [someone() for _ in range(100)]
    for author in authors:
        client.saved(author, group, [{"join": {}}])
    began = now()
    for turn in range(1 << 30):
        client.post(authors[turn % 100], group, channels[turn % 8], [f"at {time.time():.3f} {os.urandom(60).hex()}"] * RUN)
        time.sleep(max(0, began + turn * RUN * WRITERS / RATE - now()))

def counts(pid: int) -> tuple[int, int]:
    sockets = subprocess.run(["ss", "-tinpO"], capture_output=True, text=True).stdout.splitlines()
    received = sum(int(n) for line in sockets if f"pid={pid}," in line for n in re.findall(r"bytes_received:(\d+)", line))
    return received, int(open(f"/proc/{pid}/io").read().split("\nwrite_bytes:")[1].split()[0])

with Rig(nodes=1) as rig:
    member = rig.init().home("member")
    member.command = [word for word in member.command if not str(word).startswith("--peer-listen")]
    member.restart(*rig.servers())
    owner, address = Client(rig.nodes[0].address), rig.nodes[0].address
    group, channels = owner.found(someone(), "hot", channels=["general", *"abcdefg"])
    member.join(base32(group))
    for _ in range(WRITERS):
        multiprocessing.get_context("fork").Process(target=write, args=(address, group, channels), daemon=True).start()
    time.sleep(25)
    before, cpu, first = counts(member.p.pid), member.cpu(), Client(address).call("getGroup", group=group)[1]["seq"]
    time.sleep(30)
    after, last = counts(member.p.pid), Client(address).call("getGroup", group=group)[1]["seq"]
    print(f"{(last - first) / 30:.0f} edits/s: {(after[0] - before[0]) / 30:.0f} B/s received, {(member.cpu() - cpu) / 0.3:.1f}% of a core, {(after[1] - before[1]) / 30e3:.0f} kB/s written")
    tab, began = Tab(member.cli("web")["link"]), time.time()
    while not any(float(at) > began - 0.1 for at in re.findall(r"at (\d+\.\d+) ", str(tab.look(f"group={base32(group)}&from=end")))):
        assert time.time() - began < 10
    print(f"a tab showed a current page after {(time.time() - began) * 1e3:.0f} ms")
    for child in multiprocessing.active_children():
        child.terminate()
