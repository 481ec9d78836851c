"""The command line."""

import argparse
import asyncio
import json
import logging
import os
import secrets
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from .aftermath import seeds
from .check import Report, check
from .history import History
from .model.formats import Device
from .private import checks as private_checks
from .private import play as private
from .run import disks, lasting
from .run.cluster import Stuck
from .run.epochs import DISASTERS
from .run.session import Plan, run_against, run_own

SHORT = (
    "pause", "restart-alone", "kill-all", "pause-majority", "old-copy", "wipe-witness",
    "replace-node",
)  # fmt: skip


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="checker/run.sh", description="Checks Hearth's promises.")
    modes = top.add_subparsers(dest="mode", required=True)
    short = modes.add_parser("short", help="seven faults and a restore, on a cluster of its own")
    long = modes.add_parser("long", help="rounds of every fault, on a cluster of its own")
    against = modes.add_parser("against", help="load on a running cluster, with no faults")
    judge = modes.add_parser("judge", help="check a history that was kept")
    judge.add_argument("history", type=Path, help="a history.cbor, or an aftermath's record.json")
    judge.add_argument("--outages", type=Path, help="lines of START END [SERVER...], in Unix time")
    judge.add_argument("--disks", type=Path, nargs="+", default=[], help="what `search` printed")
    search = modes.add_parser("search", help="list the checker's texts in a node's files")
    search.add_argument("data", type=Path, help="its data folder")
    search.add_argument("log", type=Path, nargs="*", help="its log files")
    for mode, seed, rate in ((short, 1, 150), (long, None, 300), (against, None, 300)):
        mode.add_argument("--seed", type=int, default=seed or secrets.randbelow(1_000_000))
        mode.add_argument("--rate", type=float, default=rate, help="edits a second")
    for mode, shards, disaster in ((short, 4, "restore"), (long, 16, None)):
        mode.add_argument("--disaster", choices=DISASTERS, default=disaster, help="at the end")
        mode.add_argument("--keep", action="store_true", help="keep the files of a clean run too")
        mode.add_argument(
            "--hearth", type=Path, default=os.environ.get("HEARTH"), help="the binary"
        )
        mode.add_argument("--replicas", type=int, choices=(3, 5), default=3)
        mode.add_argument("--spares", type=int, default=0, help="nodes beyond the replicas")
        mode.add_argument("--tls", action="store_true", help="for all clients; needs openssl")
        mode.add_argument("--shards", type=int, default=shards)
        mode.add_argument("--fault", action="append", default=[], help="only this one; repeatable")
    long.add_argument("--seconds", type=float, default=300)
    against.add_argument("--seconds", type=float, default=60)
    against.add_argument("servers", type=Path, help="a file with the URL of each node and relay")
    against.add_argument("--founder", type=Path, help="a file for the founder's key, made if new")
    aftermath = modes.add_parser("aftermath", help="personal servers live through a disaster")
    aftermath.add_argument("seeds", type=seeds.seed_range, help="one, or a range such as 1-200")
    aftermath.add_argument("--jobs", type=int, default=4, help="how many seeds run at a time")
    aftermath.add_argument("--keep", action="store_true", help="keep the files of clean seeds too")
    aftermath.add_argument("--hearth", type=Path, default=os.environ.get("HEARTH"))
    lasts = modes.add_parser("lasting", help="every client is served while one fault lasts")
    lasts.add_argument("--fault", action="append", choices=lasting.FAULTS, help="only this one")
    lasts.add_argument("--hearth", type=Path, default=os.environ.get("HEARTH"))
    shut = modes.add_parser("private", help="a private channel and reports, under faults")
    shut.add_argument("--seed", type=int, default=1, help="an odd one makes the group public")
    shut.add_argument("--fault", action="append", default=[], help="only this one; repeatable")
    shut.add_argument("--keep", action="store_true", help="keep the files of a clean run too")
    shut.add_argument("--hearth", type=Path, default=os.environ.get("HEARTH"))
    return top


def founder_in(file: Path | None) -> Device:
    if file is None:
        return Device.root(secrets.token_bytes(32))
    if not file.exists():
        file.touch(mode=0o600)
        file.write_bytes(secrets.token_bytes(32))
    return Device.root(file.read_bytes())


def make_histories(options: argparse.Namespace, folder: Path) -> list[History]:
    if options.mode == "private":
        faults, hearth = options.fault or private.FAULTS, options.hearth.resolve()
        return [asyncio.run(private.play(options.seed, faults, hearth, folder / "cluster"))]
    seed, rate = options.seed, options.rate
    if options.mode == "against":
        founder = founder_in(options.founder)
        print(f"The founder is {founder.author}", flush=True)
        return [asyncio.run(run_against(options.servers, founder, seed, rate, options.seconds))]
    if options.mode == "short":
        plan = Plan(seed, rate, options.fault or SHORT, lengths=(0.5, 1.5))
    else:
        plan = Plan(seed, rate, options.fault, (0.3, 1, 2, 3, 6, 12), options.seconds)
    plan.replicas, plan.spares, plan.shards = options.replicas, options.spares, options.shards
    plan.disaster, plan.tls = options.disaster, options.tls
    return asyncio.run(run_own(plan, options.hearth.resolve(), folder / "cluster"))


def stamp(record: logging.LogRecord) -> bool:
    """Adds the history's clock to a line of the log."""
    record.clock = time.monotonic()
    return True


def kept_history(options: argparse.Namespace) -> History:
    history = History.load(options.history)
    if options.outages:
        history.add_outages(options.outages.read_text())
    for file in options.disks:
        history.add_disk(str(file), json.loads(file.read_text()))
    return history


def judged(history: History) -> Report:
    is_private = any("createPrivateChannel" in edit.action for edit in history.edits)
    return private_checks.check(history) if is_private else check(history)


def outlast(options: argparse.Namespace) -> int:
    folder, failed = Path(tempfile.mkdtemp(prefix="hearthcheck-lasting-")), False
    faults = options.fault or lasting.FAULTS
    try:
        asyncio.run(lasting.run_lasting(options.hearth.resolve(), folder / "cluster", faults))
    except* Stuck as stuck:
        print(f"BROKEN: {stuck.exceptions}\nThe logs are in {folder}")
        failed = True
    else:
        shutil.rmtree(folder)
    return int(failed)


def main() -> int:
    options = parser().parse_args()
    if options.mode == "search":
        if missing := [str(path) for path in (options.data, *options.log) if not path.exists()]:
            sys.exit(f"There is no {', '.join(missing)}")
        print(json.dumps(disks.search(options.data, options.log)))
        return 0
    if options.mode == "aftermath":
        return seeds.run_seeds(options.seeds, options.jobs, options.hearth.resolve(), options.keep)
    if options.mode == "judge" and options.history.suffix == ".json":
        return seeds.judge_kept(options.history)
    if options.mode == "judge":
        report = judged(kept_history(options))
        print(report)
        return int(bool(report.broken))

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(clock).3f %(message)s")
    logging.root.handlers[0].addFilter(stamp)
    if options.mode == "lasting":
        return outlast(options)
    folder = Path(tempfile.mkdtemp(prefix=f"hearthcheck-{options.seed}-"))
    print(f"Seed {options.seed}, in {folder}", flush=True)
    broken = False
    names = ("history.cbor", "new-epoch.cbor")
    for name, history in zip(names, make_histories(options, folder), strict=False):
        history.save(folder / name)
        report = judged(history)
        print(f"\n{name}\n{report}", flush=True)
        broken |= bool(report.broken)
    if options.mode == "against":
        print(f"The history is {folder}/history.cbor")
    elif broken or options.keep:
        print(f"Seed {options.seed}: the history, the nodes' logs and their data are in {folder}")
    else:
        shutil.rmtree(folder)
    return int(broken)


if __name__ == "__main__":
    sys.exit(main())
