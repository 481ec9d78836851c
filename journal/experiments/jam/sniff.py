"""Sorts the packets that pass one node's throttle, by second. Run it in the load tool's network namespace."""

import collections
import json
import select
import socket
import struct
import subprocess
import sys
import time

socks: dict[socket.socket, str] = {}
for way in ("in", "out"):
    sock = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    sock.bind((f"hearth-{way}{sys.argv[1]}", 0))
    sock.setblocking(False)
    socks[sock] = way
ends: dict[bytes, int] = {}
while select.select(list(socks), [], [])[0][0].recv(128)[12:14] != b"\x08\x00":
    pass
start = time.time()
for second in range(int(sys.argv[2])):
    sums: dict[str, collections.Counter[str]] = {way: collections.Counter() for way in socks.values()}
    queues = subprocess.Popen(["tc", "-s", "-j", "qdisc", "show", "root"], stdout=subprocess.PIPE)
    while time.time() < start + second + 1:
        for sock in select.select(list(socks), [], [], 0.1)[0]:
            packet = sock.recv(128)[14:]
            if packet[0] >> 4 != 4:
                continue
            size, (seq,), flags = int.from_bytes(packet[2:4]), struct.unpack(">I", packet[24:28]), packet[33]
            head = 20 + (packet[32] >> 4) * 4
            flow, kind = packet[12:24], "data"
            if flags & 7:
                kind = "open"
            elif size == head:
                kind = "ack"
            elif 0 <= ends.get(flow, 0) - (seq + size - head) < 1 << 24:
                kind = "again"
            else:
                ends[flow] = seq + size - head
                kind = "hello" if packet[head : head + 2] == b"\x16\x03" else "small" if size - head < 120 else kind
            sums[socks[sock]][("N" if packet[13] == packet[17] == 0 else "") + kind] += size + 14
    held = [it["backlog"] >> 10 for it in json.loads(queues.communicate()[0]) if it["kind"] == "tbf"]
    parts = [way + ": " + " ".join(f"{kind} {n >> 10}" for kind, n in sorted(it.items()) if n > 10_000) for way, it in sums.items()]
    print(second, held, *parts, flush=True)
