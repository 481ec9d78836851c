"""Looks for members' texts in the raw files of the nodes."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress

from ..history import Residue
from .cluster import Node
from .community import MARKER

TEXT = re.compile(MARKER.encode() + rb"([0-9a-f]{32})")


def scan(nodes: Sequence[Node], texts: Mapping[str, bytes]) -> list[Residue]:
    residues = []
    for node in nodes:
        for file in [node.process.log_file, *node.data.rglob("*")]:
            with suppress(FileNotFoundError, IsADirectoryError):
                found = {digits.decode() for digits in TEXT.findall(file.read_bytes())}
                if edits := [texts[digits] for digits in found if digits in texts]:
                    name = file.relative_to(node.data) if node.data in file.parents else file.name
                    residues.append(Residue(node.name, str(name), edits))
    return residues
