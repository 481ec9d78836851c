"""One node keeps `bodies` on ext4. Ann uploads six files, and goes offline. While the node is stopped, sectors of the cache file go bad: as on a real
disk, each cannot be read until it is written. The node starts, and Ann retracts all six.

None may be left on the disk (R10, R11). BAD=stretch (default, 70 in a row), last, middle or first says which; CONTROL=1: none. Needs root, for mounts in a namespace of its own."""
from rig import *
import ctypes, mmap, struct
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
sh = lambda line: subprocess.run(["sh", "-ec", line], check=True)
SIZE = 400 << 20
bad = mmap.mmap(-1, SIZE // 4096)  # a byte for each sector

def serve(fuse, image):
    """The image as a FUSE file."""
    while True:
        ask = os.read(fuse, 1 << 21)
        op, unique = struct.unpack_from("<IQ", ask, 4)
        out, error = b"", 0
        if op in (2, 36, 42): continue
        if op == 26: out = struct.pack("IIIIHHI", 7, 22, 0, 32, 12, 9, 1 << 17)
        elif op == 3: out = struct.pack("QII6Q10I", 3600, 0, 0, 1, SIZE, SIZE // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
        elif op == 14: out = struct.pack("QII", 0, 1, 0)
        elif op in (15, 16):
            at, size = struct.unpack_from("QI", ask, 48)
            sectors = slice(at // 4096, (at + size + 4095) // 4096)
            is_hit = any(bad[sectors])
            if op == 15: out, error = (b"", errno.EIO) if is_hit else (os.pread(image, size, at), 0)
            else:
                out = struct.pack("II", os.pwrite(image, ask[80:], at), 0)
                if is_hit: bad[sectors] = bytes(len(bad[sectors]))
        elif op not in (18, 20, 25): error = errno.ENOSYS
        os.write(fuse, struct.pack("IiQ", 16 + len(out), -error, unique) + out)

with Rig(nodes=1, shards=1) as rig:
    node, = rig.init(start=False).nodes
    disk, image, device = node.dir / "data/bodies", rig.dir / "img", rig.dir / "device"
    disk.mkdir(exist_ok=True), device.touch(), sh(f"truncate -s {SIZE} {image}; mkfs.ext4 -q -b 4096 -N 512 -J size=8 -E lazy_itable_init=0 {image}")
    fuse = os.open("/dev/fuse", os.O_RDWR)
    assert not ctypes.CDLL(None).mount(b"disk", bytes(device), b"fuse", 0, f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode())
    if not (server := os.fork()):
        try: serve(fuse, os.open(image, os.O_RDWR))
        finally: os._exit(0)
    os.close(fuse)
    try:
        sh(f"mount -o loop {device} {disk}; rmdir {disk}/lost+found")
        rig.boot()
        ann, bob = map(rig.home, ["ann", "bob"])
        group, files = ann.found(), [mark().encode() * 4000 for _ in range(6)]
        posts = [(ann.post(group, "a photo", file=file), time.sleep(.5))[0] for file in files]
        def held():
            sh(f"sync -f {disk}")
            with open(image, "rb") as raw:
                found, at = [], 0
                with contextlib.suppress(OSError):
                    while True:
                        start = os.lseek(raw.fileno(), at, os.SEEK_DATA); at = os.lseek(raw.fileno(), start, os.SEEK_HOLE)
                        found.append(os.pread(raw.fileno(), at - start, start))
            return [100 * sum(it.count(file[:26]) for it in found) // 4000 for file in files]
        until(lambda: min(held()) > 95, 15, "all are cached"), ann.kill(), node.kill(signal.SIGTERM)
        path, which = disk / "parts/0/0", os.environ.get("BAD", "stretch")
        size = path.stat().st_size
        with open(path) as file:
            pages = dict(first=[0], middle=[size // 8192], last=[(size - 1) // 4096], stretch=range(30, 100))[which]
            blocks = [struct.unpack("I", fcntl.ioctl(file, 1, struct.pack("I", page)))[0] for page in pages]
        sh(f"umount {disk}; mount -o loop {device} {disk}")
        for block in [] if os.environ.get("CONTROL") else blocks: bad[block] = 1
        rig.boot(), bob.join(group), time.sleep(2)
        opens = [bool(until(lambda: unblob(bob.api("get-attachment", group=group, post=post["uri"], file=0)["bytes"]) == file, 0)) for post, file in zip(posts, files)]
        after = path.exists() and path.stat().st_size
        ann.start(), [ann.saved(group, "retract", post=post["uri"]) for post in posts]
        until(lambda: not any(held()) or time.sleep(1), 32)
        print(*(it for it in (rig.dir / f"{node.name}.log").read_text().splitlines() if "WARN" in it or "ERROR" in it), sep="\n")
        finding(not any(held()), f"the disk holds {held()} percent of the retracted files; the cache file went from {size} to {after} bytes, and these opened: {opens}")
    finally:
        node.kill(), subprocess.run(["umount", disk]), subprocess.run(["umount", "-l", device]), os.kill(server, signal.SIGKILL)
