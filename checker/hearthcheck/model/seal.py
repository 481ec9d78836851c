"""What a seal lets pass, and how a step changes it (docs/protocol/seal.md).

No edit of a run comes back with a proof, so no closing is ever known to be missing.
"""

from typing import Any, NamedTuple

from .formats import Map, choice, did_of

CLOSING = {"profile", "roles", "invite", "remove", "ban"}
"""Whoever has one of these permissions is waited for."""
PERMISSIONS = CLOSING | {"channels", "pin", "hide", "announce"}
TIGHTENING = ("banAndHide", "remove", "leave", "revokeInvite", "clearReaction")
NOT_SET = ("channel", "saw")
"""The fields of a change that are no setting."""
CAN_BE_UNDONE = ("ban", "banAndHide", "hide", "assignRole", "setDoor", "limitChannel")
"""Under a seal, such an edit that tightens is saved void instead of being found needless."""
MAY_BE_RETURNING = ("not_member", "not_permitted", "no_such_member")
"""An edit waits for the seal instead of being rejected for these."""


def step_of(effect: Map) -> Map | None:
    step: Map | None = effect.get("abandon", {}).get("seal")
    return step


def is_root(awaited: Map) -> bool:
    return bool(awaited["key"] and did_of(awaited["key"]) == awaited["did"])


def take_step(core: Map, seq: int, author: str, step: Map) -> None:
    name, fields = choice(step)
    if name == "waits":
        core.setdefault("seal", fields | {"ended": None, "awaited": [], "missing": []})
    if not (seal := core.get("seal")):
        return
    gone: list[Map] = []
    match name:
        case "waits":
            if seal["epoch"] != fields["epoch"] or fields["missing"]:
                seal["ended"] = None
            seal.update(epoch=fields["epoch"], more=fields["more"])
            seal["after"] = min(seal["after"], fields["after"])
            seal["awaited"] += fields["awaited"]
            seal["missing"] += fields["missing"]
        case "reported":
            gone = [{"did": author, "key": key} for key in (fields["key"], None)]
            seal["awaited"] += [{"did": author, "key": key} for key in fields["others"]]
        case "met":
            gone = fields["devices"]
        case "ended":
            seal["ended"] = seal["ended"] or seq
            gone = [it for it in seal["awaited"] if it["did"] in fields["waive"]["members"]]
    seal["awaited"] = [it for it in seal["awaited"] if it not in gone]
    if not (seal["awaited"] or seal["missing"] or seal["more"]):
        del core["seal"]


def withholds(core: Map, seq: int) -> bool:
    """Whether nobody may be given the body that this entry pins."""
    if not (seal := core.get("seal")):
        return False
    is_new = seal["ended"] is not None and seq > seal["ended"] and not seal["missing"]
    return seq > seal["after"] and not is_new


def outlasts_a_closing(core: Map, name: str, fields: Map) -> bool:
    """Such an edit waits until the seal has gone."""
    match name:
        case "approve" | "assignRole":
            return bool(fields["on"])
        case "ban":
            return not fields["on"]
        case "setDoor":
            return fields.get("approval") is False
        case "setProfile":
            return any(fields["profile"][it] > core["profile"][it] for it in ("public", "open"))
    return name in ("join", "createInvite", "handOver", "changeRole", "closeChannel")


def closes(name: str, fields: Map) -> bool:
    """Of all but the revocation of a key, which never waits."""
    match name:
        case "ban":
            return bool(fields["on"])
        case "approve":
            return not fields["on"]
        case "setDoor":
            return fields.get("approval") is True
        case "setProfile":
            return not fields["profile"]["public"]
    return name in ("leave", "remove", "banAndHide", "revokeInvite")


def tightens(core: Map, name: str, fields: Map) -> bool:
    """Of all but a timeout, which the member's row decides."""
    match name:
        case "ban" | "hide":
            return bool(fields["on"])
        case "approve" | "assignRole":
            return not fields["on"]
        case "setProfile":
            changes = {fields["profile"][it] - core["profile"][it] for it in ("public", "open")}
            return -1 in changes and 1 not in changes
        case "setDoor":
            old, new = core["door"]["joinsPerMinute"], fields.get("joinsPerMinute")
            is_lower = new is None or 0 < new <= (old or new)
            return fields.get("approval") is not False and is_lower
        case "limitChannel":
            olds = [it["slow"] for it in core["channels"] if it["id"] == fields["channel"]]
            is_slower = "slow" not in fields or fields["slow"] >= max([1, *olds])
            return fields.get("readOnly") is not False and is_slower
    return name in TIGHTENING


def subjects(author: str, name: str, fields: Map) -> list[tuple[object, ...]]:
    """What an edit sets that another can tighten, or loosen without naming it."""
    match name:
        case "join" | "requestJoin" | "leave":
            return [("standing", author)]
        case "approve" | "remove" | "ban" | "banAndHide":
            return [("standing", fields["member"])]
        case "timeout" | "assignRole" | "hide":
            return [(name, *map(fields.get, ("member", "role", "post")))]
        case "setDoor" | "limitChannel":
            return [(it, fields.get("channel")) for it in fields if it not in NOT_SET]
    return []


def strictness(author: str, name: str, fields: Map, end: int) -> dict[tuple[object, ...], Any]:
    """How strict an edit makes each thing, as a number or as the set of what it forbids."""
    levels: list[int] = []
    match name:
        case "setProfile":
            return {(name,): {it for it in ("public", "open") if not fields["profile"][it]}}
        case "changeRole":
            return {(name, fields["role"]): PERMISSIONS - set(fields["spec"]["permissions"])}
        case "join" | "requestJoin" | "leave" | "remove" | "banAndHide":
            levels = [{"remove": 1, "banAndHide": 3}.get(name, 0)]
        case "ban" | "hide":
            levels = [2 * fields["on"]]
        case "approve" | "assignRole":
            levels = [not fields["on"]]
        case "timeout":
            levels = [end]
        case "setDoor" | "limitChannel":
            given = [(field, value) for field, value in fields.items() if field not in NOT_SET]
            levels = [-it % (1 << 16) if field == "joinsPerMinute" else it for field, it in given]
    return dict(zip(subjects(author, name, fields), levels, strict=True))


class Setting(NamedTuple):
    strictness: Any
    written: int


class Tightened:
    """What new edits have tightened under a seal, and from when an edit may loosen it again."""

    def __init__(self) -> None:
        self._limits: dict[tuple[object, ...], tuple[bytes, int, int]] = {}

    def least(self, subject: tuple[object, ...], key: bytes) -> int:
        last, own, others = self._limits.get(subject, (key, 0, 0))
        return own if key == last else others

    def note(self, subject: tuple[object, ...], key: bytes, own: int, others: int) -> None:
        _, _, earlier = self._limits.get(subject, (key, 0, 0))
        self._limits[subject] = key, max(own, self.least(subject, key)), max(others, earlier)
