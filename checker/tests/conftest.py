"""One true history, from a few seconds on a real cluster, for the tests to doctor."""

import asyncio
import os
from pathlib import Path

import pytest

from hearthcheck.history import History
from hearthcheck.run.session import Plan, run_own


@pytest.fixture(scope="session")
def history_file(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("true")
    plan = Plan(seed=0, rate=80, faults=("kill-majority", "kill-relay"), lengths=(1,), shards=1)
    [made] = asyncio.run(run_own(plan, Path(os.environ["HEARTH"]), folder / "cluster"))
    made.save(folder / "history.cbor")
    return folder / "history.cbor"


@pytest.fixture
def history(history_file: Path) -> History:
    return History.load(history_file)
