"""Nobody reads a text that the proof of a member who is back denies them."""

from collections.abc import Iterator
from dataclasses import replace
from math import inf

from .facts import Facts
from .record import Edit, Record, Sight


def check_readers(facts: Facts) -> Iterator[str]:
    texts = {edit.text: edit for edit in facts.edits.values() if edit.text}
    leaks: dict[tuple[str, str], str] = {}
    for sight in facts.record.sights:
        reader = sight.device or "a stranger"
        for post in (texts[text] for text in sight.texts if text in texts):
            if (reader, post.id) not in leaks and (
                denials := Reading(facts, sight, post).denials()
            ):
                leaks[reader, post.id] = (
                    f"{reader} read, through {sight.way} in era {sight.era}, {facts.describe(post)}"
                    + "".join(f"\n  despite {facts.describe(denial)}" for denial in denials)
                )
    yield from leaks.values()


def count_given_up(record: Record) -> int:
    """The readings that are allowed only because the operator ended a seal, or gave a waiver."""
    if not record.reopened:
        return 0
    unaided = replace(record, reopened={}, waived={})
    return len(list(check_readers(Facts(unaided)))) - len(list(check_readers(Facts(record))))


class Reading:
    """One reader's sight of one text."""

    def __init__(self, facts: Facts, sight: Sight, post: Edit) -> None:
        self.facts, self.sight, self.post = facts, sight, post
        self.member = facts.record.members[sight.device] if sight.device else None

    def denials(self) -> list[Edit]:
        """The edits that made the group private and shut the reader out. None, if they may read."""
        if self.member == self.post.member:
            return []
        if not (private := self._denial("public", (False,))):
            return []
        standings = self._writes(f"standing/{self.member}")
        if not any(edit.sets[f"standing/{self.member}"] == "active" for edit in standings):
            return [private]
        out = self._denial(f"revoked/{self.sight.device}", (True,))
        out = out or self._denial(f"standing/{self.member}", ("out", "banned")) or self._ban()
        return [private, out] if out else []

    def _writes(self, fact: str) -> list[Edit]:
        writes = self.facts.writes(self.post.group, fact)
        return [edit for edit in writes if edit.made < self.sight.received]

    def _denial(self, fact: str, denying: tuple[object, ...]) -> Edit | None:
        """A write that binds this reading, and that no later one has lifted."""
        for edit in reversed(self._writes(fact)):
            if edit.sets[fact] not in denying:
                break
            if self._binds(edit):
                return edit
        return None

    def _ban(self) -> Edit | None:
        """A join that the host took while it had lost the ban does not lift it."""
        fact = f"standing/{self.member}"
        for edit in reversed(self._writes(fact)):
            if edit.action == "ban" and edit.sets[fact] == "out":
                break
            if edit.sets[fact] == "banned" and self._binds(edit):
                return edit
        return None

    def _binds(self, denial: Edit) -> bool:
        facts, post, sight = self.facts, self.post, self.sight
        if not facts.is_before(denial, post):
            return False
        # The operator gives up a denial that is away: for new posts by ending the seal, and for the
        # rest by waiving it. Until then a seal keeps every moderator's, whoever is away.
        record, known = facts.record, facts.known_from(denial, sight.era)
        is_away = denial.id not in facts.final or sight.sent < known
        if is_away and sight.received > record.waived.get(post.group, inf):
            return False
        is_new = facts.first.get(post.id, (record.era, 0))[0] == record.era
        is_reopened = is_away and is_new and sight.received > record.reopened.get(post.group, inf)
        is_moderators = denial.action not in ("leave", "revoke_key")
        if is_moderators and denial.device not in facts.revoked and not is_reopened:
            return True
        # Only its author's servers can have brought the text, and they had proof of the denial.
        proven = post.id in facts.first and facts.had_seen(post, denial)
        proven = proven and facts.knew(post.device, post, sight.sent)
        if not post.cut_off and (proven or facts.knew(post.device, denial, post.made)):
            return True
        # Otherwise the host had to learn of it first. What a reader got before then, they keep.
        return post.made > known or (sight.fresh and sight.sent > known)
