#!/usr/bin/env python3
"""Counts the copies of an erased text in a raw ext4 image, for each way of ending a journal.

It needs root, to mount the image. It also times the commit that erases.
"""

import os
import sqlite3
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

MARK = b"a text to be regretted"
NEIGHBOURS = 30


def wipe(journal: Path) -> None:
    with journal.open("r+b") as file:
        file.write(bytes(journal.stat().st_size))
        file.flush()
        os.fdatasync(file.fileno())


def trial(mode: str, wiped: bool) -> tuple[int, float]:
    with tempfile.TemporaryDirectory() as folder:
        image, disk = Path(folder, "image"), Path(folder, "disk")
        disk.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image, "32M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, disk], check=True)
        try:
            db = sqlite3.connect(disk / "db", isolation_level=None)
            db.executescript(f"PRAGMA journal_mode = {mode}; PRAGMA secure_delete = ON; CREATE TABLE slots (bytes)")
            for text in [MARK] + [b"a neighbour"] * NEIGHBOURS:
                db.execute("INSERT INTO slots VALUES (?)", [text])
            took = []
            for slot in range(1, NEIGHBOURS + 1):
                began = time.perf_counter()
                db.execute("UPDATE slots SET bytes = zeroblob(length(bytes)) WHERE rowid = ?", [slot])
                if wiped:
                    wipe(disk / "db-journal")
                took.append(time.perf_counter() - began)
                if slot == 1:
                    subprocess.run(["sync", "-f", disk], check=True)
                    copies = image.read_bytes().count(MARK)
            db.close()
        finally:
            subprocess.run(["umount", disk], check=True)
        return copies, statistics.median(took) * 1000


for mode, wiped in [("DELETE", False), ("TRUNCATE", False), ("PERSIST", False), ("PERSIST", True)]:
    print(mode, "and wiped" if wiped else "", [f"{n} copies, {ms:.1f} ms" for n, ms in (trial(mode, wiped) for _ in range(3))])
