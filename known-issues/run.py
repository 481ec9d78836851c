#!/usr/bin/env python3
"""Runs the stories of open bugs, and reports each by name.

Only a story's own finding is its expected failure. The run fails if a story reaches no finding, if
one passes that is not a race, or if the listed issues and the stories do not match.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
STORIES = HERE / "stories"
# Stories of promises that are kept, which must pass.
KEPT = STORIES / "kept"
PAGES = ("known-issues/README.md", "docs/guarantees.md")
STORY_LIMIT_S = 300
CLEAN_UP_S = 20
# These show their bug only on some runs.
RACES: frozenset[str] = frozenset()
EXPECTED = "expected failure"
LUCKY = "passed, as a race may"
CONTROLLED = "passed without its trigger"
PASSED = "passed"


def mismatches() -> set[str]:
    """The stories that no page links to, and the links to stories that are gone."""
    pages = "".join((HERE.parent / page).read_text() for page in PAGES)
    listed = set(re.findall(r"stories/([\w-]+)\.py", pages))
    return listed ^ {story.stem for story in STORIES.glob("*.py")}


def environment(hearth: Path, cache: Path) -> dict[str, str]:
    packages = cache / "known-issues-packages"
    if not packages.exists():
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--disable-pip-version-check"]
        subprocess.run([*pip, "--target", packages, "-r", HERE / "requirements.txt"], check=True)
    return os.environ | {
        "HEARTH": str(hearth.resolve()),
        "PYTHONPATH": f"{STORIES / 'lib'}{os.pathsep}{packages.resolve()}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }


def judge(story: Path, code: int, last: str, *, is_control: bool) -> str:
    if code == 0 and story.parent == KEPT:
        return PASSED
    if code == 0 and is_control:
        return CONTROLLED
    if code == 0:
        return LUCKY if story.stem in RACES else "passed unexpectedly"
    if not last.startswith("FAULT: "):
        return "reached no finding"
    if story.parent == KEPT:
        return "failed"
    return "failed without its trigger" if is_control else EXPECTED


def tell(story: Path, env: dict[str, str]) -> str:
    """Runs one story, prints how it ended, and returns the word for that."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            [sys.executable, "-u", story],
            cwd=HERE.parent,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        with suppress(subprocess.TimeoutExpired):
            process.wait(STORY_LIMIT_S)
        process.send_signal(signal.SIGINT)
        with suppress(subprocess.TimeoutExpired):
            process.wait(CLEAN_UP_S)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        output.seek(0)
        last = output.read().strip().rpartition("\n")[2]
    word = judge(story, process.returncode, last, is_control=bool(env.get("CONTROL")))
    print(f"{word}: {story.stem}: {last.removeprefix('FAULT: ')[:200]}", flush=True)
    return word


def main() -> None:
    target = HERE.parent / "target"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the stories to run (default: all)")
    parser.add_argument("--hearth", type=Path, default=target / "debug/hearth")
    parser.add_argument("--cache", type=Path, default=target / "tmp")
    parser.add_argument("--jobs", type=int, default=max(2, (os.cpu_count() or 1) // 2))
    options = parser.parse_args()
    if names := mismatches():
        sys.exit(f"the listed issues and the stories differ in: {', '.join(sorted(names))}")
    known = {it.stem: it for folder in (KEPT, STORIES) for it in sorted(folder.glob("*.py"))}
    stories = [known[name] for name in options.names or known]
    env = environment(options.hearth, options.cache)
    with ThreadPoolExecutor(options.jobs) as pool:
        counts = Counter(pool.map(lambda story: tell(story, env), stories))
    print("known issues:", ", ".join(f"{word}: {count}" for word, count in counts.items()))
    if counts.keys() - {EXPECTED, LUCKY, CONTROLLED, PASSED}:
        sys.exit("a story did not end as expected")


if __name__ == "__main__":
    main()
