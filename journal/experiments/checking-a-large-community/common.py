"""The community's members, its model, and timed calls."""
import collections, pickle, statistics, traceback
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterable
from rig import *

STATE = pathlib.Path(os.environ["SCRATCH"], "state.pickle")
TIMES: dict[str, list[float]] = collections.defaultdict(list)
COUNTS: collections.Counter[str] = collections.Counter()
BEGAN = now()

def note(*words: Any) -> None:
    print(f"[{now() - BEGAN:5.0f} s, load {os.getloadavg()[0]:.0f}]", *words, flush=True)

def say(ok: Any, what: str, more: Any = "") -> None:
    COUNTS["ok" if ok else "FAULT"] += 1
    if not ok:
        note("FAULT", what, str(more)[:600])

def each(work: Callable[[Any], Any], items: Iterable[Any], threads: int = 32) -> list[Any]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))

def attempt(call: Callable[[], Any]) -> Any:
    try:
        return call()
    except (Refused, Down) as error:
        return {"refused": str(error)}

class Member:
    def __init__(self, home: Home, account: str, name: str) -> None:
        self.home, self.account, self.name = home, account, name
        self.did = home.api("add-member", name=account, origin="new")["did"]

    def api(self, method: str, label: str = "", token: str = "", **body: Any) -> Any:
        at, began = self.home.contact(), now()
        headers = {"authorization": f"Bearer {token}"} if token else {"authorization": "Bearer " + at["token"], "hearth-member": self.account}
        reply = request(at["address"], "POST", f"/api/{method}", body, headers, 70)
        TIMES[label or method].append(now() - began)
        return reply

    def write(self, group: str | None, change: str, token: str = "", **fields: Any) -> dict:
        return self.api("write", f"write {change}", token, group=group, change={change: fields})["edits"][0]

    def settle(self, edit: dict, seconds: int = 60) -> dict:
        return self.api("settle", edits=[edit["id"]], wait_ms=seconds * 1000)["edits"][0]

    def saved(self, group: str | None, change: str, **fields: Any) -> dict:
        began = now()
        edit = self.settle(self.write(group, change, **fields))
        TIMES[f"{change} until saved"].append(now() - began)
        assert edit["status"] == "saved", edit
        return edit

    def cli(self, *words: Any) -> Any:
        began = now()
        reply = self.home.cli("--as", self.account, *words)
        TIMES[f"hearth {words[0]}"].append(now() - began)
        return reply

def report() -> None:
    for name, times in sorted(TIMES.items()):
        print(f"{name:45} n={len(times):6} median {statistics.median(times) * 1000:8.1f} slowest {max(times) * 1000:8.1f} ms")
    note(dict(COUNTS))
