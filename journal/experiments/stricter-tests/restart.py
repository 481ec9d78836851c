"""The steps of `log-disk-full`, many times, with the log in a file or (FULL=1) on a full disk. It prints why a node ended, and how many threads its killed forerunner still had."""
import os, subprocess, tempfile, time
from cluster import dev
with dev() as c:
    c.group(); p, ended = c.servers[0], 0
    for n in range(20):
        old = p["pid"]; c.kill(p)
        try: left = len(os.listdir(f"/proc/{old}/task"))
        except OSError: left = 0
        with open("/dev/full", "w") if os.environ.get("FULL") else tempfile.TemporaryFile("w+") as log:
            child = subprocess.Popen(p["command"], stdout=subprocess.DEVNULL, stderr=log); p["pid"] = child.pid
            time.sleep(3)
            if child.poll() is not None:
                ended += 1; print(n, "status", child.returncode, "threads left", left, "" if os.environ.get("FULL") else (log.seek(0), log.read()[-300:])[1])
            elif left > 1: print(n, "runs; threads left", left)
    print(ended, "of 20 ended")
