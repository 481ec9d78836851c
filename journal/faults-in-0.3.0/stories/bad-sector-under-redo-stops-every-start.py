"""One sector of one of three nodes' disks can no longer be read. It is at the end of a shard's log in state/. The node stops, and its machine is rebooted. It then exits at every start with
"cannot recover .../data: the storage of state failed: Input/output error", though its peers have everything. 0.3.0 starts, and is ready.

Promise: C20 (a node whose folder is damaged is started as usual), C28; docs/internals/storage.md ("A sector that cannot be read counts as damage").
Cause: 2df5f792, crates/hearth-store/src/state/redo.rs, `rewrite`. A start writes each record again. To write part of a page the kernel must first read it, so the write fails with EIO, and `replay`
passes that on. The redo file stays, so each start meets it again. A busy node always has a redo file, and that names every busy shard's log and its recent layers.

The disk is ext4 on a loop device on a small FUSE file. Reads of the sector fail until it is written whole, as on a real disk. It needs root and /dev/fuse.
CONTROL=1 fills the sector with zeros instead.
"""
import own_disk  # for a mount namespace
import ctypes, re
from slow_disks import *

SIZE = 600 << 20
DEVICE = r"""
import os, struct, sys
fuse, image, bad, size = int(sys.argv[1]), os.open(sys.argv[2], os.O_RDWR), sys.argv[3], int(sys.argv[4])
while True:
    try: m = os.read(fuse, 1 << 21)
    except FileNotFoundError: continue
    except OSError: break
    (op, unique), body, error, out = struct.unpack_from("4xIQ", m), m[40:], 0, b""
    if op in (15, 16):
        at, n = struct.unpack_from("8xQI", body)
        hit = os.path.islink(bad) and at <= int(os.readlink(bad)) < at + n
        if op == 15: error, out = (5, b"") if hit else (0, os.pread(image, n, at))
        else: out = struct.pack("II", os.pwrite(image, body[40:40 + n], at), 0); hit and os.unlink(bad)
    elif op == 26: out = struct.pack("IIIIHHI", 7, 22, 0, 32, 0, 0, 1 << 17)
    elif op == 3: out = struct.pack("QII6Q10I", 0, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
    elif op == 14: out = struct.pack("QII", 0, 1, 0)
    elif op in (2, 36, 42): continue
    elif op not in (18, 20, 25): error = 38
    try: os.write(fuse, struct.pack("IiQ", 16 + len(out), -error, unique) + out)
    except OSError: pass
"""
sh = lambda line: subprocess.run(line, shell=True, check=True, capture_output=True, text=True).stdout

with Rig(shards=16) as rig:
    one, two, node = rig.init(start=False).nodes
    image, device, disk, bad = (rig.dir / it for it in ("image", "device", "disk", "bad"))
    sh(f"truncate -s {SIZE} {image}; mkfs.ext4 -q -b 4096 -m0 {image}; touch {device}; mkdir {disk}")
    fuse = os.open("/dev/fuse", os.O_RDWR)
    assert not ctypes.CDLL(None).mount(b"disk", bytes(device), b"fuse", 0, f"fd={fuse},rootmode=100000,user_id=0,group_id=0,allow_other".encode()), "set-up: FUSE"
    server = subprocess.Popen([sys.executable, "-c", DEVICE, *map(str, (fuse, image, bad, SIZE))], pass_fds=[fuse])
    os.close(fuse)
    try:
        sh(f"mount -o loop {device} {disk}")
        shutil.move(node.dir, disk / "node"), node.dir.symlink_to(disk / "node")
        [start(it) for it in rig.nodes], rig.ready()
        groups = found_groups(one, 40)
        set_sync_ms(node, 30)
        chatter = Chatter(one, groups, 30)
        time.sleep(20)
        node.kill(signal.SIGTERM), chatter.stop(), set_sync_ms(node, 0)
        state = node.dir / "data/state"
        redo = b"".join(it.read_bytes() for it in state.glob("*.redo"))
        logs = [it for it in state.glob("*.blocks") if it.stat().st_size % 4096]
        file = max(logs, key=lambda it: redo.count(it.name.encode()))
        sector = int(re.findall(r"\.\.\s*(\d+):\s+\d+:", sh(f"filefrag -s -v -b4096 {file}"))[-1]) * 4096
        sh(f"umount {disk}")
        if CONTROL:
            with open(image, "r+b") as it:
                it.seek(sector), it.write(bytes(512))
        else:
            bad.symlink_to(str(sector))
        sh(f"mount -o loop {device} {disk}")
        ends = []
        while len(ends) < 4:
            node.start()
            if not until(lambda: node.p.poll() is not None, 10):
                break
            ends.append(log_of(node).splitlines()[-1].split("/data: ")[-1])
        is_up = len(ends) < 4 and until(lambda: is_ready(node), 60)
        finding(bool(is_up), f"with a bad sector in {file.name}, {len(ends)} starts ended {set(ends) or ''}, and the node is {'ready' if is_up else 'down'}")
    finally:
        node.kill(), subprocess.run(f"umount {disk}; umount -l {device}", shell=True, capture_output=True), server.kill()
