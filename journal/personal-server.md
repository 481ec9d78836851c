# The personal server

## Erasing from SQLite

A retracted text must not be found in the personal server's raw files. The first plan was
`PRAGMA secure_delete` and a journal that keeps nothing. `experiments/sqlite/erasure.py` stores 20,000
marked bodies, erases 14,000 in random order and searches the files (SQLite 3.40.1, `secure_delete`
on, five seeds):

| Journal | How a body is erased | Erased bodies found |
|---|---|---|
| write-ahead log | delete the row | 615–685 |
| write-ahead log | overwrite it in place | 451–470 |
| rollback, truncated | delete the row | 14–45 |
| rollback, truncated | overwrite it in place | 0 |

The third row was the surprise. A first, gentler trial (steady churn over 2,000 live rows) found none
for it, and would have let the plan through. The likely cause is rebalancing: rows move between pages,
and `secure_delete` clears freed cells but not the copies left in a page's unused space.

So texts live in `slots`, a table whose rows never move: it grows only at its end, and a slot is
overwritten in place and reused by size. The store's tests repeat the search on the bundled SQLite.
The price is that the file never shrinks. The truncated journal later proved to leave copies in
[freed blocks](home-erasure.md).

## Rollback journal, not a write-ahead log

A write-ahead log commits faster: a median of 0.80 ms against 2.30 ms
(`experiments/sqlite/commit_time.py`, on a machine with a load average of 100). It could be made clean
by a truncating checkpoint after each erasure, and again after a crash or a failed checkpoint. We did
not build that. The rollback journal is clean after every commit with no further step to get wrong,
a person does not notice 1.5 ms, and writes that queue up share a commit. One member's edits do not
share one, since each may build on the last, so a script that writes as one member pays it each time.

## When a read is stale

The freshness rule lets a view call itself fresh for ten seconds after a confirmed probe. That is too
weak for a command line: a script posts on one server and reads on another at once. So every read
sends its own probe, and is stale unless that one is answered. It costs a round trip for each read,
and up to three seconds without a majority, which was chosen to outlast an election. Lists of groups
and `follow` use the ten-second rule.

A read also writes its view to disk before answering, if that has changed. Otherwise a crash could
take a member back to a lower number, and to a post that they had seen retracted.

Other changes to a view are written every second. A test that joined, posted, was killed and came back
offline found that too slow: the server had no channel to post to. A view with new channels or roles is
now written along with the next verdict, and `join` loads the group before it returns.

## One view for many members

Sharing a view makes the personal server an access path of its own. Reading the code for that found
two ways for a banned member to see more through a housemate's subscription: a request between a frame
being applied and its events being handled, and a jump to a checkpoint past the ban. Events are now
handled before the lock is let go, and after a jump a member is not shown a private group until the
host has confirmed their standing. That doubt was lost in a restart, and
[a stored admission](home-door.md) replaced it.

An end-to-end test found the opposite fault. With the view erased, a banned member's `post` could not
find its channel and failed with an error, so it got no verdict and its text was not kept. The server
now remembers the channels that each member last saw.

## Ports for `hearth dev`

Ports come from below the ephemeral range, so that an outgoing connection cannot take a killed node's
port. Finding a free port and then letting it go for the child failed in the first run of 25 tests at
once: a node found its port in use. Each `dev` now holds the UDP port of the same number as a mark.

## Speed

On 20 cores of an AMD EPYC VM that was busy with builds on its others, over loopback, with posts of 150
bytes (short ones for the drain). Run each with
`cargo test --release -p hearth --test e2e -- --ignored --nocapture NAME`.

| What | Target | Measured | `NAME` |
|---|---|---|---|
| Two servers with 100,000 records that differ by 10 sync, from dialling to both disks, TLS included | 100 ms, 50 KB | 14 to 18 ms, 37.5 KB, in six syncs | `time_to_sync` |
| Pairing a new server with all those records | | 3.0 s | `time_to_sync` |
| 10,000 queued edits drain over a 300 ms round trip, from the start of the process | 10 s | 1.1 s | `time_to_drain` |
| `retract-all` of 100,000 posts, until all are saved | | 4.7 s | `time_to_retract` |
| `records` and `export-records` of those | | 1.1 s and 1.3 s | `time_to_retract` |

A server reads the ids of a paired member's edits when it starts, which takes about 0.1 s for 100,000.

In `hearth-load peers`, 1,000 servers of which 200 never reach the host write
16,000 edits, and all agree 5 to 7 rounds after the last (seeds 1 to 3).
That command starts three nodes and runs the real peer sync between simulated personal servers, over lines in
memory. `--offline` percent of them never reach the host, and in each round as large a share is down.
The rest write, and each dials a random member of each of its two groups. The run passes if every author
and carrier ends with the host's verdict on every edit, every view has the host's log root and the same
pages, and no carrier keeps a retracted text.

## Room on a full disk

A retraction must be taken when nothing else can be, so the server keeps a megabyte of its database free, and one more for every thousand records.
If a failing disk has stored a write but cannot sync it, neither answer would be true, so the server prints the error and exits with 1.
