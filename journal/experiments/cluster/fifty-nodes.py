#!/usr/bin/env python3
"""Grows a cluster on this machine from 3 nodes to 50, kills a zone, and brings it back.

Usage: fifty-nodes.py HEARTH
"""
import json, os, subprocess, sys, tempfile, time, urllib.request

HEARTH, NODES, ZONES = os.path.abspath(sys.argv[1]), 50, "abc"
folder = tempfile.TemporaryDirectory()
os.chdir(folder.name)
running = {}


def hearth(*words):
    env = {**os.environ, "HEARTH_CONFIG": "node-1/config.toml"}
    done = subprocess.run([HEARTH, *words], env=env, check=True, text=True, stdout=subprocess.PIPE)
    return done.stdout.strip()


def where(n):
    return ",".join(f"127.0.77.{n}:{port}" for port in (7700, 7701, 7702)) + f",zone={ZONES[n % 3]}"


def start_node(n):
    env = {**os.environ, "TOKIO_WORKER_THREADS": "2"}
    command = [HEARTH, "server", "--config", f"node-{n}/config.toml"]
    running[n] = subprocess.Popen(command, env=env, stderr=open(f"{n}.log", "a"))


def wait(what, holds):
    began = time.time()
    while time.time() - began < 40:
        try:
            now = json.load(urllib.request.urlopen("http://127.0.77.1:7702/cluster"))
        except OSError:
            now = None
        if now and holds(now):
            up = [node for node in now["nodes"] if node["awayS"] is None]
            span = lambda key: f"{min(n[key] for n in up)}-{max(n[key] for n in up)} {key}"
            return print(f"{what}: {time.time() - began:.1f} s; {len(up)} up, {span('shards')}, {span('leads')}")
        time.sleep(0.1)
    sys.exit(f"{what}: never\n{hearth('cluster', 'status')}")


def at_rest(now):
    return now["atRest"] and now["short"] == 0


def all_lead(now):
    return at_rest(now) and all(node["leads"] > 0 for node in now["nodes"])


def cpu_s():
    stats = (open(f"/proc/{p.pid}/stat").read().split() for p in running.values())
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


try:
    hearth("cluster", "init", "--dir", ".", *(f"--node={where(n)}" for n in (1, 2, 3)))
    for n in (1, 2, 3):
        start_node(n)
    wait("founded", at_rest)
    began = time.time()
    for n in range(4, NODES + 1):
        token = hearth("cluster", "token", "--authority", "authority")
        hearth("cluster", "join", "--token", token, "--dir", f"node-{n}", "--node", where(n))
        start_node(n)
    print(f"joined: {time.time() - began:.1f} s")
    wait("balanced", all_lead)
    before = cpu_s()
    time.sleep(3)
    print(f"idle: {(cpu_s() - before) / 3 / NODES:.1%} of a core each")
    hearth("cluster", "policy", "--replace-after", "5s")
    lost = [n for n in running if n % 3 == 2]
    for n in lost:
        running[n].kill()
    away = lambda now: sum(node["awayS"] is not None for node in now["nodes"]) == len(lost)
    wait("every shard led without the zone", lambda now: away(now) and now["leaderless"] == 0)
    wait("three replicas again", at_rest)
    for n in lost:
        running[n].wait()
        start_node(n)
    wait("the zone is back", all_lead)
    print("moves:", sum(open(f"{n}.log").read().count("moving a shard") for n in running))
finally:
    for process in running.values():
        process.kill()
        process.wait()
