"""The model against the protocol's test vectors."""

import json
from pathlib import Path

from hearthcheck.model.compact import Expander
from hearthcheck.model.formats import NO_GROUP, Device, decode, encode, host_signed
from hearthcheck.model.roots import LogTree
from hearthcheck.model.state import Entry, State

VECTORS = json.loads((Path(__file__).parents[2] / "docs/protocol/vectors.json").read_text())
DEVICE = Device.root(bytes([1] * 32)).granting(bytes([2] * 32))


def test_runs_are_sealed_byte_for_byte() -> None:
    groups = (NO_GROUP, bytes.fromhex(VECTORS["group"]["bytes"]))
    for group, run in zip(groups, VECTORS["runs"], strict=True):
        edits = [bytes.fromhex(edit["bytes"]) for edit in run["edits"]]
        assert DEVICE.seal(group, edits).hex() == run["run"]


def test_a_pass_is_signed_byte_for_byte() -> None:
    host, challenge = VECTORS["host"]["key"], VECTORS["pass"]["challenge"]
    shown = DEVICE.pass_for(bytes.fromhex(host), bytes.fromhex(challenge))
    assert encode(shown).hex() == VECTORS["pass"]["bytes"]


def test_entries_give_the_pages_and_both_roots() -> None:
    state, tree = State(), LogTree()
    for entry in map(bytes.fromhex, VECTORS["entries"]):
        state.apply(Entry(*decode(entry)))
        tree.append(entry)
    for page in VECTORS["pages"]:
        assert state.page(bytes.fromhex(page["key"])) == bytes.fromhex(page["bytes"])
    assert (tree.root().hex(), state.root().hex()) == (VECTORS["logRoot"], VECTORS["stateRoot"])


def test_compact_frames_give_the_plain_ones() -> None:
    group, frames = bytes.fromhex(VECTORS["group"]["bytes"]), VECTORS["compactFrames"]
    readers = {frame["reader"]: Expander(group) for frame in frames}
    for frame in frames:
        plain = readers[frame["reader"]].expand(bytes.fromhex(frame["message"]))
        assert plain == decode(bytes.fromhex(frame["frame"]))


def test_a_compact_frame_with_a_changed_row_is_not_signed() -> None:
    group, host = (bytes.fromhex(it) for it in (VECTORS["group"]["bytes"], VECTORS["host"]["key"]))
    message = bytes.fromhex(VECTORS["compactFrames"][0]["message"])
    frame = Expander(group).expand(message)
    assert host_signed(host, "frame", frame["header"])
    id = Entry(*decode(decode(frame["sections"][-1]["entries"])[-1])).id
    changed = Expander(group).expand(message.replace(id[8:], bytes(20)))
    assert not host_signed(host, "frame", changed["header"])
