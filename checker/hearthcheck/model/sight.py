"""Whether the author of a change saw what it changes (docs/protocol/rules.md)."""

from .formats import Map

Name = tuple[object, ...]
"""Of one setting."""
Levels = dict[Name, int]
"""How strict each setting of one thing is."""
ACCESS, APPROVAL = ("access",), ("approval",)


def entrance(core: Map) -> Map:
    both = core["profile"] | core["door"]
    return {name: both[name] for name in ("public", "open", "approval", "joinsPerMinute")}


def join_level(values: Map) -> int:
    return int(-values["joinsPerMinute"] % (1 << 16))


def shuts_the_door(old: Map, new: Map) -> bool:
    return "open" in old and bool(
        (new["approval"] > old["approval"] and join_level(new) >= join_level(old))
        or (new["open"] < old["open"] and new["public"] <= old["public"])
    )


def levels(values: Map, whose: object) -> Levels:
    """Of an entrance, a channel's limits or a timeout. Those of `ACCESS` only tell a change."""
    if "approval" in values:
        return {
            ACCESS: values["public"] + 2 * values["open"],
            APPROVAL: values["approval"],
            ("joinsPerMinute",): join_level(values),
        }
    return {(name, whose): values[name] for name in ("readOnly", "slow", "until") if name in values}


class LastChanges:
    """The entry that last changed each setting, and the key that signed it."""

    def __init__(self) -> None:
        self._seqs: dict[Name, int] = {}
        self._keys: dict[Name, bytes] = {}

    def note(self, old: Levels, new: Levels, seq: int, key: bytes) -> None:
        for name in old:
            if new[name] != old[name]:
                self._seqs[name], self._keys[name] = seq, key

    def newest(self, settings: Levels) -> int | None:
        return max((self._seqs[name] for name in settings if name in self._seqs), default=None)

    def loosens_anothers(self, old: Levels, new: Levels, key: bytes, is_owner: bool) -> bool:
        loosened = [name for name in old if name != ACCESS and new[name] < old[name]]
        return any(self._keys.get(name, key if is_owner else None) != key for name in loosened)

    def follows_anothers_half(self, old: Levels, new: Levels, key: bytes) -> bool:
        """Whether it changes one half of the entrance, and another key the other half since."""
        return any(
            new[own] != old[own]
            and self._keys.get(other, key) != key
            and self._seqs[other] > self._seqs.get(own, 0)
            for own, other in ((ACCESS, APPROVAL), (APPROVAL, ACCESS))
        )
