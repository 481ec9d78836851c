"""Replays the log through the model, and lets checks look at the state at any number."""

from collections import defaultdict
from collections.abc import Callable

from ..model.roots import LogTree
from ..model.rules import Group
from .facts import Facts


class Replay:
    def __init__(self, facts: Facts) -> None:
        self.facts = facts
        self.group = Group()
        self.state = self.group.state
        self.tree = LogTree()
        self._due: dict[int, list[Callable[[], object]]] = defaultdict(list)

    def at(self, seq: int, look: Callable[[], object]) -> None:
        """Has `look` called when entry `seq` is the last one applied."""
        self._due[seq].append(look)

    def run(self) -> None:
        for entry, encoded in zip(self.facts.log, self.facts.encoded, strict=True):
            if edit := self.facts.edits.get(entry.id):
                self.group.note_tightening(entry, edit)
                self.group.note_settings(entry, edit)
                self.group.note_copy(entry, edit)
            self.group.apply(entry)
            self.tree.append(encoded)
            for look in self._due.pop(entry.seq, []):
                look()
