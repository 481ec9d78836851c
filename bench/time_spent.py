#!/usr/bin/env python3
"""Runs a workload under `perf`, and says where each kind of process spent its time in each phase.

It needs root and a build with frame pointers (`RUSTFLAGS="-C force-frame-pointers=yes"`).
With `--machines` it runs all the workload's copies as a fleet, whose machines must be this one.
The folder gets the tool's report, the table, and a tree of calls for each kind and phase.
"""

import argparse
import gzip
import json
import re
import subprocess
import threading
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HERTZ = 97
KINDS = {"server": "node", "relay": "relay", "worker": "worker"}
# A sample belongs to the first use that names one of its kernel functions.
USES = {
    "network": re.compile(r"k:(tcp_|net_rx_action|sock_|inet_|__sys_(send|recv|connect|accept))"),
    "disk": re.compile(r"k:(ext4_|vfs_fsync|blk_|filemap_|submit_bio)"),
    "waking": re.compile(r"k:(do_futex|do_epoll_|schedule|eventfd_|try_to_wake_up|hrtimer_nano)"),
}
PLUMBING = re.compile(
    r"k:(entry_|do_syscall|x64_sys|asm_)|<?(std|core|alloc|futures\w*)::|<?tokio::(runtime|task)"
    r"|start_thread|_*clone|\[unknown\]"
)
SUFFIX = re.compile(r"::h[0-9a-f]{16}| ?\(?\.llvm\..*")

Stack = tuple[str, ...]


def note_kinds(tool: subprocess.Popen[str], kinds: dict[int, str]) -> None:
    """Notes which of the tool's descendants are nodes, relays and workers, until it ends."""
    family = {tool.pid}
    while tool.returncode is None:
        command = ["ps", "-e", "-o", "pid=,ppid=,args="]
        for line in subprocess.run(command, capture_output=True, text=True).stdout.splitlines():
            pid, parent, _, verb, *_ = [*line.split(), ""]
            if int(parent) in family:
                family.add(int(pid))
                if verb in KINDS:
                    kinds[int(pid)] = KINDS[verb]
        time.sleep(2)


def record(command: list[str], seconds: float, out: Path) -> tuple[float, dict[int, str]]:
    """Runs the tool and samples its timed part. Gives time 0 on perf's clock, and the kinds."""
    kinds: dict[int, str] = {}
    zero = None
    with (out / "tool.txt").open("w") as text:
        tool = subprocess.Popen(command, stdout=text, stderr=subprocess.PIPE, text=True)
        threading.Thread(target=note_kinds, args=(tool, kinds), daemon=True).start()
        for line in tool.stderr or ():
            print(line, end="", file=text, flush=True)
            if zero is None and (said := re.search(r"time 0 is ([\d.]+)", line)):
                zero = float(said[1]) - time.time() + time.monotonic()
                length = zero + seconds - time.monotonic()
                sample = f"perf record -q -a -g -e cpu-clock -F {HERTZ} -k monotonic -N -o".split()
                perf = subprocess.Popen([*sample, out / "perf.data", "sleep", f"{length:.1f}"])
        tool.wait()
    if zero is None:
        raise SystemExit(f"The run did not begin. {out / 'tool.txt'} says why.")
    perf.wait()
    return zero, kinds


def samples(data: Path) -> Iterator[tuple[int, float, Stack]]:
    """Each sample's process, time and calls, with the thread's name first."""
    command = ["perf", "script", "-i", str(data), "--no-inline", "-F", "comm,pid,time,ip,sym"]
    names: dict[str, str] = {}
    for sample in subprocess.check_output(command, text=True, errors="replace").split("\n\n"):
        if not sample.strip():
            continue
        head, *frames = sample.strip("\n").split("\n")
        thread, pid, when = head.rsplit(maxsplit=2)
        for frame in frames:
            if frame not in names:
                address, _, name = frame.strip().partition(" ")
                names[frame] = ("k:" if address.startswith("ffff") else "") + SUFFIX.sub("", name)
        calls = (names[frame] for frame in reversed(frames))
        yield int(pid), float(when.rstrip(":")), (thread.strip().rstrip("-0123456789"), *calls)


def use_of(stack: Stack) -> str:
    for use, pattern in USES.items():
        if any(map(pattern.match, stack)):
            return use
    return "other kernel" if stack[-1].startswith("k:") else "computing"


def tree(stacks: Counter[Stack], per_core: float, depth: int = 0) -> Iterator[str]:
    """The calls that took a hundredth of a core or more, each with its cores."""
    below: defaultdict[str, Counter[Stack]] = defaultdict(Counter)
    for stack, count in stacks.items():
        if stack:
            below[stack[0]][stack[1:]] += count
    for name, rest in sorted(below.items(), key=lambda it: -it[1].total()):
        if (cores := rest.total() / per_core) >= 0.01:
            yield f"{' ' * depth}{cores:.2f} {name.replace('hearth_', '')[-110:]}"
            if not name.startswith("k:"):
                yield from tree(rest, per_core, depth + 1)


def write_profile(stacks: Counter[Stack], per_core: float, path: Path) -> None:
    plain: Counter[Stack] = Counter()
    with gzip.open(path.with_suffix(".folded.gz"), "wt") as folded:
        for stack, count in stacks.items():
            print(";".join(stack), count, file=folded)
            plain[tuple(name for name in stack if not PLUMBING.match(name))] += count
    path.with_suffix(".txt").write_text("\n".join(tree(plain, per_core)) + "\n")


def queued_cores(report: dict[str, Any], kind: str, start: int, end: int) -> float:
    """How many threads of that kind were waiting for a core, on average."""
    seconds = report["work_by_second"][start:end]
    processes = (it for each in seconds for it in each["processes"].items())
    threads = (it for name, p in processes if name.startswith(kind) for it in p["threads"].values())
    return float(sum(it["waited_s"] for it in threads)) / len(seconds)


def table(out: Path, zero: float, kinds: dict[int, str], duration: int) -> Iterator[str]:
    """The cores that each kind spent on each use in each phase. It also writes the profiles."""
    report = json.loads(min(out.glob("*report.json")).read_text())
    spans = (phase["during_s"] for phase in report["phases"])
    phases = [(start, min(end, duration)) for start, end in spans if start < duration]
    stacks: defaultdict[tuple[str, int, int], Counter[Stack]] = defaultdict(Counter)
    for pid, when, stack in samples(out / "perf.data"):
        for start, end in phases:
            if pid in kinds and start <= when - zero < end:
                stacks[kinds[pid], start, end][stack] += 1
    uses = ["computing", *USES, "other kernel"]
    yield f"| Cores of | Seconds | Busy | {' | '.join(uses)} | Threads waiting for a core |"
    yield "|---" * (len(uses) + 4) + "|"
    for (kind, start, end), counts in sorted(stacks.items()):
        per_core = HERTZ * (end - start)
        write_profile(counts, per_core, out / f"{kind}-{start}-{end}")
        spent: Counter[str] = Counter()
        for stack, count in counts.items():
            spent[use_of(stack)] += count
        cores = [count / per_core for count in (counts.total(), *(spent[use] for use in uses))]
        figures = " | ".join(f"{it:.2f}" for it in (*cores, queued_cores(report, kind, start, end)))
        yield f"| {kind}s | {start}-{end} | {figures} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seed", required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--tool", default="target/release/hearth-load")
    parser.add_argument("--machines")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    duration = int(tomllib.loads(args.workload.read_text())["duration_s"])
    run = ["run", str(args.workload), "--seed", args.seed]
    if args.machines:
        fleet = ["--machines", args.machines, "--scale", "--share-relays", "--out", str(args.out)]
        command = [args.tool, "fleet", *run, *fleet]
    else:
        command = [args.tool, *run, "--report", str(args.out / "report.json")]
    zero, kinds = record(command, duration, args.out)
    text = "\n".join(table(args.out, zero, kinds, duration))
    (args.out / "perf.data").unlink()
    (args.out / "table.md").write_text(text + "\n")
    print(text)


if __name__ == "__main__":
    main()
