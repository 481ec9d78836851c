"""True histories, from a few seconds on a real cluster, for the tests to doctor."""

import asyncio
import os
from pathlib import Path

import pytest

from hearthcheck.history import History
from hearthcheck.run.session import Plan, run_own


@pytest.fixture(scope="session")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("true")
    plan = Plan(seed=0, rate=80, faults=("kill-majority", "kill-relay"), lengths=(1,), shards=1)
    plan.disaster = "follow"
    made = asyncio.run(run_own(plan, Path(os.environ["HEARTH"]), folder / "cluster"))
    for name, history in zip(("history.cbor", "new-epoch.cbor"), made, strict=False):
        history.save(folder / name)
    return folder


@pytest.fixture
def history(folder: Path) -> History:
    return History.load(folder / "history.cbor")


@pytest.fixture
def new_epoch(folder: Path) -> History:
    return History.load(folder / "new-epoch.cbor")
