"""Does SQLite's secure_delete leave copies of erased rows in the raw files?

Each trial stores 20,000 marked bodies, erases 70% of them in random order, and looks for those.
"""
import os, random, re, sqlite3, tempfile

def trial(journal, in_place, seed):
    rng = random.Random(seed)
    with tempfile.TemporaryDirectory() as folder:
        db = sqlite3.connect(f"{folder}/db", isolation_level=None)
        db.executescript(f"PRAGMA journal_mode={journal}; PRAGMA secure_delete=ON; PRAGMA synchronous=OFF;"
                         "CREATE TABLE bodies(id INTEGER PRIMARY KEY, bytes BLOB)")
        for n in range(20000):
            db.execute("INSERT INTO bodies VALUES (?, ?)", (n, b"<%08d>" % n + b"x" * int(rng.expovariate(1 / 200))))
        erased = rng.sample(range(20000), 14000)
        for n in erased:
            db.execute("UPDATE bodies SET bytes = zeroblob(length(bytes)) WHERE id = ?" if in_place
                       else "DELETE FROM bodies WHERE id = ?", (n,))
        raw = b"".join(open(f"{folder}/{name}", "rb").read() for name in os.listdir(folder))
        return len({int(n) for n in re.findall(rb"<(\d{8})>", raw)} & set(erased))

print("SQLite", sqlite3.sqlite_version)
for journal in ("WAL", "TRUNCATE"):
    for in_place in (False, True):
        found = [trial(journal, in_place, seed) for seed in range(5)]
        print(f"{journal:8} {'overwrite' if in_place else 'delete':9} found, of 14,000 erased: {found}")
