"""As relay-ports, but it counts the relay's connections to its node in place of narrowing the system's ports."""
from rig import *
import wire

with Rig(nodes=1, shards=1) as rig:
    rig.init()
    relay = rig.relay()
    time.sleep(1)
    writers = [wire.Client(relay.address) for _ in range(150)]
    for n, client in enumerate(writers):
        client.found(wire.someone(), f"g{n}")
    links = subprocess.check_output(["ss", "-Htn", "state", "established", "dst", rig.nodes[0].address], text=True).splitlines()
    finding(0 < len(links) <= 7, f"150 writers took {len(links)} connections upstream")
