"""One member's posts a second through the local API, by the number of connections."""
import multiprocessing, os, sys, time
from rig import Rig, now, until
from wire import Api

SECONDS = 3

def write(job: tuple) -> int:
    folder, group, end = job
    api, done = Api(folder), 0
    while now() < end:
        assert api("write", group=group, change={"post": dict(channel="general", text=os.urandom(75).hex())})["edits"]
        done += 1
    return done

with Rig(nodes=1) as rig:
    member = rig.init().home("member")
    group, total = member.found(), 0
    for connections in map(int, sys.argv[1:] or (1, 4, 16, 64)):
        with multiprocessing.get_context("fork").Pool(connections) as pool:
            cpu, began = member.cpu(), now()
            done = sum(pool.map(write, [(member.dir, group, began + SECONDS)] * connections, 1))
            took = now() - began
            pool.close(), pool.join()
        until(lambda: not member.api("list-outbox", status="pending", limit=1)["edits"], 120, "all are saved")
        total += done
        print(f"{connections} connections: {done / took:.0f} a second, {(member.cpu() - cpu) / done * 1e6:.0f} µs of CPU each, all saved {now() - began - took:.1f} s later", flush=True)
    assert member.read(group, limit=1)["posts"][0]["index"] == total - 1
