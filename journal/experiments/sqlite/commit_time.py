"""How long does one synced commit of an edit take, in each journal mode? The modes take turns."""
import os, sqlite3, statistics, tempfile, time

with tempfile.TemporaryDirectory() as folder:
    times = {"TRUNCATE": [], "WAL": []}
    dbs = {mode: sqlite3.connect(f"{folder}/{mode}", isolation_level=None) for mode in times}
    for mode, db in dbs.items():
        db.executescript(f"PRAGMA journal_mode={mode}; PRAGMA synchronous=FULL; CREATE TABLE edits(id BLOB UNIQUE, run BLOB)")
    for _ in range(500):
        for mode, db in dbs.items():
            began = time.perf_counter()
            db.execute("INSERT INTO edits VALUES (?, ?)", (os.urandom(28), os.urandom(600)))
            times[mode].append(1000 * (time.perf_counter() - began))
    for mode, ms in times.items():
        print(f"{mode:8} median {statistics.median(ms):.2f} ms, mean {statistics.mean(ms):.2f} ms")
