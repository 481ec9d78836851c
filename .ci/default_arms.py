#!/usr/bin/env python3
"""Refuses a `_` arm in a match on `Action`, which would take a new kind of edit unnoticed.

List the other kinds, ask a method that does (`own`, `class`, `Exclusion::of`), or pick out one kind
with `let ... else`. Clippy's `wildcard_enum_match_arm` cannot be limited to one type.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# Like the tests, these write edits of their own choosing.
TOOLS = ("hearth-load", "hearth-sim")
# These rely on rustfmt's layout.
MATCH = re.compile(r"\bmatch\b.*\{\n(?=(( +)\S.*\n(?:\2.*\n|\n)*))")
IMPL = re.compile(r"^impl Action \{\n.*?^\}", re.MULTILINE | re.DOTALL)


def default_arms(source: str) -> Iterator[int]:
    """The number of each line that has one."""
    source = IMPL.sub(lambda it: it[0].replace("Self::", "Action::"), source)
    for found in MATCH.finditer(source):
        arms, indent = found[1], found[2]
        default = re.search(rf"^{indent}_ =>", arms, re.MULTILINE)
        if default and re.search(rf"^{indent}(Some\()?&?Action::", arms, re.MULTILINE):
            yield source.count("\n", 0, found.end() + default.start()) + 1


def main() -> int:
    files = (it.relative_to(ROOT) for it in sorted(ROOT.glob("crates/*/src/**/*.rs")))
    complaints = [
        f"{file}:{line}: list the kinds of `Action` in place of `_`"
        for file in files
        if file.parts[1] not in TOOLS
        for line in default_arms((ROOT / file).read_text())
    ]
    for complaint in complaints:
        print(complaint, file=sys.stderr)
    return int(bool(complaints))


if __name__ == "__main__":
    sys.exit(main())
