"""A node with the default 64 shards runs under a hard limit of 1,024 descriptors, with a few hundred kilobytes of texts, and has been restarted six times.
A crowd connects and says nothing. The node lets in more than it has descriptors for, takes a sound file of texts for a damaged one, destroys it, and exits.
Once the crowd has gone and it is started again, texts that were saved long before are on no disk. With NODES=3 two or three nodes die each time, mostly
destroying the same file. The third's copy is saved by luck, when the links to the dead free its descriptors; once in about fifteen crowds all three copies went.

Promise: C47 (the host loses a saved text only by retraction, revision, purge, a full cache or a disaster), C23, C25; docs/settings.md#connections (a node keeps enough descriptors for itself).
Cause: crates/hearth-server/src/api/places.rs gives clients a half to seven eighths of the descriptors, while bodies/mod.rs gives the caches three eighths and the state takes 2 to 3 a shard, which is more than all.
crates/hearth-store/src/bodies/reading.rs then takes EMFILE on a `Closed` file for an unreadable page, and shelf/scrub.rs has `compact` remove the file with nothing copied. shelf/files.rs (`evacuate`) would do the same.

CONTROL=1 has no crowd.
"""
import resource
from core_rig import log_of
from rig import *
from wire import *

LIMIT = int(os.environ.get("LIMIT", 1024))
RESTARTS = int(os.environ.get("RESTARTS", LIMIT // 256 + 1))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def restart():
    for node in rig.nodes:
        node.kill(signal.SIGTERM)
    for node in rig.nodes:
        with open(rig.dir / f"{node.name}.log", "ab") as log:
            node.p = subprocess.Popen(["prlimit", f"--nofile={LIMIT}", HEARTH, *map(str, node.command)], stdout=log, stderr=log)
    rig.ready()


def knock(node, count):
    host, port = node.address.split(":")
    for _ in range(count):
        with contextlib.suppress(OSError):
            crowd.append(it := socket.create_connection((host, port), 1))
            it.sendall(b"GET /xrpc/example.hearth.connect HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                       b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n")


def photo():
    files.add(it := mark())
    return it.encode()


def on_any_disk():
    found = subprocess.run(["grep", "-rahoE", "MK[0-9a-f]{24}", rig.base], capture_output=True, text=True).stdout
    return set(found.split())


with Rig(nodes=int(os.environ.get("NODES", 1)), shards=64) as rig:
    rig.init(start=False), restart()
    ann, bob, crowd, kept, files = rig.home("ann"), someone(), [], set(), set()
    with (link := Client(rig.nodes[0].address)).s:
        groups = [link.found(bob, f"group {n}") for n in range(64)]
    for group, _ in groups:
        ann.saved(base32(group), "join")
    for life in range(RESTARTS + 1):
        life and restart()
        with (link := Client(rig.nodes[0].address)).s:
            for group, (channel,) in groups:
                link.post(bob, group, channel, texts := [mark() for _ in range(3)])
                kept.update(texts)
        for sent in [ann.post(base32(group), "a photo", wait=0, file=photo()) for group, _ in groups * (life < 2)]:
            ann.state(sent, 10)
        time.sleep(6 if life < 2 else 3)
    assert ann.cli("flush").get("error") is None
    ann.kill()
    time.sleep(6)
    assert kept | files <= on_any_disk(), "set-up: everything is stored"

    died = []
    for _ in range(1 if os.environ.get("CONTROL") else 3):  # A supervisor starts the nodes again, and the crowd returns.
        restart(), time.sleep(6)
        for node in [] if os.environ.get("CONTROL") else rig.nodes:
            knock(node, LIMIT)
        until(lambda: all(it.p.poll() is not None for it in rig.nodes), 40)
        died += [log_of(it).splitlines()[-1][:70] for it in rig.nodes if it.p.poll() is not None]
        [it.close() for it in crowd]
        if not kept | files <= on_any_disk():
            break

    restart()
    def lacking():
        with (link := Client(rig.nodes[0].address)).s:
            pages = [link.call("getPosts", group=group, channel=0, limit=1000)[1] for group, _ in groups]
        served = b"".join(post.get("body", b"") for page in pages for post in page.get("posts", []))
        return {text for text in kept if text.encode() not in served}
    until(lambda: not lacking(), 30)
    unserved = lacking()
    finding(not died and not unserved and files <= on_any_disk(), f"{len(unserved)} of {len(kept)} saved texts are unavailable, and {len(kept - on_any_disk())} of them and {len(files - on_any_disk())} confirmed attachments are on no disk; {len(died)} nodes died {died[:1]}")
