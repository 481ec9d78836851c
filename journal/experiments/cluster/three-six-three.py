#!/usr/bin/env python3
"""Runs the hot group for 45 s. From 15 s on, three nodes join, take their share, and are removed.

Usage: three-six-three.py HEARTH HEARTH-LOAD
It needs 20 cores: 14 for the first three nodes and the tool, and two for each new node.
"""
import glob, os, re, subprocess, sys, tempfile, time

HEARTH, LOAD = map(os.path.abspath, sys.argv[1:])
text = open("workloads/hot-group.toml").read().split("[[check]]")[0]
text = text.replace("duration_s = 30", "duration_s = 45").replace("[0, 30]", "[0, 45]")
for metric in ("verdict_ms", "visible_ms"):
    for during in ([2, 15], [15, 30], [30, 45]):
        for p in (99, 100):
            text += f'[[check]]\nmetric = "{metric}"\nof = "hot"\nduring_s = {during}\np = {p}\nmax = 1500\n'
folder = tempfile.TemporaryDirectory()
os.chdir(folder.name)
open("workload.toml", "w").write(text)
env = {**os.environ, "TMPDIR": folder.name}
command = ["taskset", "-c", "0-13", LOAD, "run", "workload.toml", "--hearth", HEARTH]
run = subprocess.Popen(command, env=env, text=True, stderr=subprocess.PIPE)
next(line for line in run.stderr if re.search("running", line, re.I))
began, nodes = time.time(), []
os.chdir(os.path.dirname(glob.glob("**/authority", recursive=True)[0]))
os.environ["HEARTH_CONFIG"] = "node-1/config.toml"
cluster = lambda *words: subprocess.check_output([HEARTH, "cluster", *words], text=True).strip()
note = lambda what: print(f"{time.time() - began:.1f} s: {what}", flush=True)
try:
    time.sleep(15)
    for n in (4, 5, 6):
        where = ",".join(f"127.0.78.{n}:{port}" for port in (7700, 7701, 7702))
        cluster("join", "--token", cluster("token", "--authority", "authority"), "--dir", f"node-{n}", "--node", where)
        command = ["taskset", "-c", f"{2 * n + 6},{2 * n + 7}", HEARTH, "server", "--config", f"node-{n}/config.toml"]
        nodes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    time.sleep(2)
    while "All shards are in place" not in (status := cluster("status")):
        time.sleep(0.3)
    note(f"spread\n{status}")
    time.sleep(max(0, began + 30 - time.time()))
    for n in "456":
        cluster("remove", n, "--no-wait")
    for node in nodes:
        node.wait(30)
    note("removed")
    print(*(line for log in glob.glob("node-*.log") for line in open(log) if " shard=0 from" in line))
    run.communicate()
finally:
    for process in [*nodes, run]:
        process.terminate()
        process.wait()
