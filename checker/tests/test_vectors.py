"""The model against the protocol's test vectors."""

import json
from pathlib import Path

from hearthcheck.model.formats import NO_GROUP, Device, decode, encode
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
