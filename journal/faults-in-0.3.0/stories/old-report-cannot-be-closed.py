"""`close-report` answers that it is done and closes nothing, if 1,000 reports have been made since that one.

local-api.md, `close-report` (L27), and A64: a failure is told as a success. With the newer ones closed, `hearth --json reports` also gives a fresh, empty
`reports` (with a `before`), and the web app shows "Reports 1" over an empty page, since a page is 1,000 (or 500) reports whether open or not.
Cause: `close_report` (crates/hearth-home/src/web/safety.rs) looks only at the first page of `reports`, and returns `Done` if it finds nothing there.
CONTROL=1 makes 900 later reports.
"""
from concurrent.futures import ThreadPoolExecutor
from lodging import *
from plain_home import plain_home

with Rig(nodes=1, shards=1).init() as rig, ThreadPoolExecutor(8) as pool:
    ann, crowd = plain_home(rig, "ann"), plain_home(rig, "crowd")
    group = ann.found()
    early, late = ann.post(group, "early"), ann.post(group, "late")
    people = [add(crowd, f"m{n}") for n in range(300 if CONTROL else 340)]
    list(pool.map(lambda it: it.saved(group, "join"), people))
    first = people[0].saved(group, "report", post=early["uri"], reason="the first")
    made = [(it, it.write(group, "report", post=late["uri"], reason="a raid")) for _ in range(3) for it in people]
    assert all(it.state(edit, 60)["status"] == "saved" for it, edit in made), "set-up"
    ann.api("close-report", group=group, post=early["uri"].split("/")[-1], reporter=people[0].did)
    until(lambda: not ann.pending(), 20, "the outbox is empty")
    before, is_open = None, False
    while True:
        page = ann.api("list-reports", group=group, before=before)
        is_open |= any(it["uri"] == first["uri"] for it in page["reports"])
        if (before := page["before"]) is None:
            break
    finding(not is_open, f"close-report succeeded behind {len(made)} later reports, and the report is {'still open' if is_open else 'closed'}")
