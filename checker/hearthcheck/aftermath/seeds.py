"""Runs seeds, each in a process and on a loopback network of its own, and reports on them."""

import asyncio
import logging
import shutil
import signal
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from time import monotonic

from .checks import is_unproved_copy, judge, undone
from .facts import Facts
from .readers import count_given_up
from .record import Record
from .story import live_through

SHOWN = 3


def seed_range(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def account(broken: dict[str, list[str]], shown: int | None = None) -> str:
    lines = []
    for check, violations in broken.items():
        lines.append(f"  {check}: {len(violations)}")
        lines += ["    " + it.replace("\n", "\n    ") for it in violations[:shown]]
    return "\n".join(lines)


def judge_kept(file: Path) -> int:
    broken = judge(Record.load(file))
    print(account(broken) or "Every check held.")
    return int(bool(broken))


def summary(record: Record) -> str:
    facts = Facts(record)
    kinds = ", ".join(disaster.kind for disaster in record.disasters)
    lost = [edit for edit in facts.history if facts.first[edit.id][0] < record.era]
    moved = sum(facts.final.get(edit.id) != facts.first[edit.id][1] for edit in lost)
    absent = set(record.members.values()) - {record.members[it] for it in facts.returned}
    excused = sum(is_unproved_copy(facts, *it) for it in undone(facts))
    return (
        f"{kinds}; {len(facts.edits)} edits, {moved} lost or renumbered; "
        f"{len(absent - {'stranger'})} absent; {len(record.sights)} sights of texts; "
        f"excused: {excused} unproved copies (guarantees.md), "
        f"{count_given_up(record)} readings that the operator allowed (disasters.md)"
    )


def run_seed(seed: int, hearth: Path, keep: bool) -> tuple[list[str], str]:
    """Gives the checks that failed, and what to print."""
    folder = Path(tempfile.mkdtemp(prefix=f"hearthcheck-aftermath-{seed}-"))
    layout = "%(created).3f %(message)s"
    logging.basicConfig(
        filename=folder / "story.log", level=logging.INFO, format=layout, force=True
    )
    record, began = Record(), monotonic()
    broken: dict[str, list[str]] = {}
    try:
        asyncio.run(live_through(seed, hearth, folder / "cluster", record))
        broken = judge(record)
    except* Exception as errors:
        logging.exception("the story ended early")
        broken = {"unfinished": [repr(error) for error in errors.exceptions]}
    word = "FAILED" if broken else "held"
    lines = [f"Seed {seed} {word} in {monotonic() - began:.0f} s: {summary(record)}"]
    if broken or keep:
        record.save(folder / "record.json")
        lines += [account(broken, SHOWN), f"  Its record, logs and data are in {folder}"]
    else:
        shutil.rmtree(folder)
    return list(broken), "\n".join(filter(None, lines))


def run_seeds(seeds: range, jobs: int, hearth: Path, keep: bool) -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failed: list[int] = []
    checks: Counter[str] = Counter()
    pool = ProcessPoolExecutor(jobs)
    try:
        runs = {pool.submit(run_seed, seed, hearth, keep): seed for seed in seeds}
        for run in as_completed(runs):
            broken, text = run.result()
            print(text, flush=True)
            checks.update(broken)
            failed += [runs[run]] * bool(broken)
    finally:
        pool.shutdown(cancel_futures=True)
    print(f"{len(seeds) - len(failed)} of {len(seeds)} seeds held.")
    if failed:
        print(f"Failed: {sorted(failed)}. Seeds by check: {dict(checks)}")
    return int(bool(failed))
