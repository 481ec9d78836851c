# Storing a view in parts, and one bound on memory

## The problem

A personal server encoded each changed view whole, once a second, and wrote it in place of the last. The old copy was overwritten with
zeros, and the journal took every old page. So one post of 150 bytes wrote 1.2 MB after 1,000 posts, 8.9 MB after 10,000 and 27 MB after 50,000.
Each view also had its own limit on memory, so the server had none. `experiments/small-home/groups.py` has one member in 500 groups, which get 600,000 posts
in 40 s, the busiest some fifty times as many as the quietest. The server peaked at 707 MiB. Five posts a second then made it write 17 MB/s.

## What to store

| Option | Why it lost or won |
|---|---|
| Write the whole view, but seldom | A read must store the view before it answers, and a retraction must leave the disk in a second. Each would still cost 27 MB. |
| A log of frames behind a snapshot | The log holds bodies, so a retraction must find and patch it. It also needs a second way to load. |
| A row for each body | A row, an index entry and a slot for each 150 bytes, and a megabyte of the full disk's reserve for each thousand. |
| A head, pages, chunks of 8 KiB of bodies, and stretches of frames | Chosen. A post changes a head, two pages, one chunk and one stretch. |

The first three lost on paper, and were not built.

Pages and frames are found by comparing: the view keeps the version of each that is stored, and no code that changes a page has to say so. The head holds
the sum of their hashes, so a missing or outdated part is noticed, and the view is loaded anew. That replaces the one hash over everything.

## When to store it

Parts alone do not reach 50 kB/s, since a commit also writes pages of tables and indexes, and all of it twice. By estimate, one commit a second is over the limit. So views that
nobody looks at share a rate. Each rests after a write for as long as its share takes to pay for that write, and may run up 30 s of credit. An ordinary group
is thus still written within a second. One rate for all, with no shares, would let one hot view keep the others off the disk for half an hour.

Waiting opened a hole that the old design did not have. The disk's copy might hold a body that memory had dropped for want of room. A retraction from a peer would then
find nothing in memory, and erase nothing. The rule is now that **the disk never keeps a body that memory lacks** for more than a second, whatever the reason that it went. That
replaced a flag which three kinds of event had to set. Bodies are outside the head's sum, so one chunk can be written again without bringing a hot view up to date.

The first plan dropped the whole chunk instead. That needs no room, but a crash would then take back neighbours that had been shown. It is done only at the old end of a full view: a chunk that has lost its first
body to make room is not stored at all. Otherwise each new post would write it again, with a wipe of the journal.

A review found two more holes. The change that made a group private could wait as long as any post. After a crash the server then took the group for public: it showed
the old view to a member who was not in the group, and marked new posts as fit for any carrier. So a closing of a private group, and each step of a seal, is written at once.
And the rule about bodies was checked only for views that were known to have changed. A body from a peer and the emptying of a view in a new epoch raised no event, so the first now does, and each retraction checks the rule.

## Memory

Once a second the server adds up its views and the entries that wait for slow listeners. Past the bound it divides seven eighths of it fairly: small views keep all that they have, and
the large ones get equal shares. A view that was looked at in the last ten seconds counts as 256, so that a read of 4 MiB can settle among 500 full views.

The first bound was 80 MiB, beside SQLite's cache of 32. We expected 130 MiB, and the server did take 127 after a restart. But it reached 243 during the run. The
rest is probably spare capacity and what the allocator keeps; we did not trace it. The bound is now 64 MiB, and the cache 8.

More than the bound can come within a second, so [what waits for slow listeners](bugs/slow-follower-outgrows-memory.md) is also bounded as each frame comes.

## Results

One run each, on a busy machine. The first two columns are release builds on three cores. The last is a test build on shared cores, whose posts took 60 s.
It is under the limit of 200 MiB by very little, and about 90 MiB of it is still unexplained.

| | Before | Parts, rate and 80 MiB | With 64 MiB and the small cache |
|---|---|---|---|
| Written for one post a second, after 50,000 posts | 27 MB | under 0.05 MB | Not run |
| 500 groups: peak memory | 707 MiB | 243 MiB | 198 MiB |
| Written during the 600,000 posts | 4,900 MB | 200 MB | 195 MB |
| Written at five posts a second | 16,800 kB/s | 23 kB/s | 13 kB/s |
| The database | 427 MiB | 95 MiB | 74 MiB |
| Memory after a restart | 435 MiB | 127 MiB | 98 MiB |

The quiet figures follow a burst, so the views are still resting, and they understate the long-run rate. That is 24 kB/s by the server's own estimate of what a write costs. The parts and the rate were
not timed apart.

## What it costs

A view on disk holds only what memory holds. So a server whose groups exceed the bound keeps fewer old posts of its largest groups to read offline. Keeping those on disk
alone would need reads that wait for the disk, and an index for retractions.

The bound leaves out the list of retracted posts, which is at most 50,000 for each group, and the 64 MiB for attachments that were shown last.
Others' retractions are still written within a second, and outside the rate.
