#!/usr/bin/env python3
"""stall.py BIN WORKLOAD NAME MODE [SEED]: runs the workload, and strikes 15 s after time 0.
MODE is a number of seconds for which the readers' process stands still while two busy loops share each node's core, or `lag`, which starves the apply threads of the node that relays read from."""
import collections, json, os, random, re, signal, subprocess as sp, sys, time
bin, workload, name, mode = sys.argv[1:5]
seed = sys.argv[5] if sys.argv[5:] else str(random.randrange(10**6))
run = sp.Popen([bin + "/hearth-load", "run", workload, "--seed", seed, "--report", name + ".json"], stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
log = open(name + ".log", "w", buffering=1)
for line in run.stdout:
    log.write(line)
    if "running for" in line: break
time.sleep(14)
children = {int(p): open(f"/proc/{p}/cmdline").read() for p in sp.getoutput(f"pgrep -P {run.pid}").split()}
of = lambda word: {p for p, args in children.items() if f"\0{word}\0" in args}
look = lambda: re.findall(r"(\S+:\d+) +(\S+:\d+) +users:.*?pid=(\d+).*\n.*?bytes_received:(\d+)", sp.getoutput("ss -tinpH"))
before = {(a, b): int(n) for a, b, _, n in look()}
time.sleep(1)
sockets = [(a, b, p, int(n) - before.get((a, b), 0)) for a, b, p, n in look()]
owner = {(a, b): int(p) for a, b, p, _ in sockets}
def flows(source, sink):
    all = collections.Counter()
    for a, b, p, n in sockets:
        if int(p) in of(sink) and owner.get((b, a)) in of(source): all[owner[b, a], int(p)] += int(n)
    return all
if mode == "lag":
    node = flows("server", "relay").most_common(1)[0][0][0]
    loops = [sp.Popen(["taskset", "-c", str(min(os.sched_getaffinity(node))), "timeout", "45", "sh", "-c", "while :; do :; done"])]
    for thread in os.listdir(f"/proc/{node}/task"):
        if sp.getoutput(f"cat /proc/{node}/task/{thread}/comm").startswith("apply"): os.setpriority(os.PRIO_PROCESS, int(thread), 19)
    log.write(f"starved {children[node]}\n"); time.sleep(45); [it.terminate() for it in loops]
elif mode != "0":
    links = collections.Counter(int(p) for a, b, p, _ in sockets if owner.get((b, a)) in of("relay") and int(p) in of("worker"))
    readers = {p for p, n in links.items() if n <= 20}
    loops = [sp.Popen(["taskset", "-c", str(min(os.sched_getaffinity(node))), "timeout", "45", "sh", "-c", "while :; do :; done"]) for node in of("server") for _ in range(2)]
    log.write(f"stopped {readers} of {of('worker')}\n")
    [os.kill(p, signal.SIGSTOP) for p in readers]; time.sleep(int(mode)); [os.kill(p, signal.SIGCONT) for p in readers]
    time.sleep(42 - int(mode)); [it.terminate() for it in loops]
log.writelines(run.stdout)
