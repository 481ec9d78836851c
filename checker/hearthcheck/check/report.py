"""The promises, and what was found of each."""

from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum

SHOWN = 5


class Promise(StrEnum):
    SAVED = "saved-means-numbered"
    ONE_LOG = "one-log"
    SIGNED = "signatures-and-roots"
    ONE_VERDICT = "one-verdict"
    RULES = "rules"
    ORDER = "order"
    VIEWS = "views"
    TEXTS = "texts"
    RETRACTION = "retraction"
    ERASURE = "erasure"
    FRESHNESS = "freshness"
    MAJORITY = "no-majority-no-writes"
    PRIVACY = "privacy"
    RECOVERY = "recovery"


@dataclass
class Report:
    checked: Counter[Promise] = field(default_factory=Counter)
    broken: dict[Promise, list[str]] = field(default_factory=dict)
    seen: Counter[str] = field(default_factory=Counter)
    """How often the run met each kind of answer, to show what it covered."""

    def expect(self, promise: Promise, holds: object, what: str, *about: object) -> bool:
        """Counts a check. If it fails, keeps `what` with each `{}` filled from `about`."""
        self.checked[promise] += 1
        if not holds:
            shown = (item.hex() if isinstance(item, bytes) else item for item in about)
            self.broken.setdefault(promise, []).append(what.format(*shown))
        return bool(holds)

    def __str__(self) -> str:
        lines = [", ".join(f"{count} {kind}" for kind, count in sorted(self.seen.items())), ""]
        for promise in Promise:
            broken = self.broken.get(promise, [])
            verdict = f"BROKEN {len(broken)} times" if broken else "held"
            verdict = verdict if self.checked[promise] else "not checked"
            lines.append(f"{promise:<22} {self.checked[promise]:>8} checks  {verdict}")
            lines += [f"    {what[:600]}" for what in broken[:SHOWN]]
        return "\n".join(lines)
