"""Looks for members' texts in the raw files of a node."""

import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from .community import MARKER

TEXT = re.compile(MARKER.encode() + rb"([0-9a-f]{32})")


def search(data: Path, logs: Sequence[Path]) -> dict[str, list[str]]:
    """The digits of the texts in each file, which is named from `data` if it is in there."""
    found = {}
    for file in [*logs, *data.rglob("*")]:
        with suppress(FileNotFoundError, IsADirectoryError):
            if texts := {digits.decode() for digits in TEXT.findall(file.read_bytes())}:
                name = file.relative_to(data) if data in file.parents else file.name
                found[str(name)] = sorted(texts)
    return found
