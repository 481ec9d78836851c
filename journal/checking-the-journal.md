# Checking the journal of texts from outside

A model that wrote none of it tested saving and erasure at a67f989c, after [the journal](journal-of-texts.md) had replaced staging. It used a debug build on four crowded cores.
No saved text was lost, and no retracted one was kept or served. It found [one bug](bugs/journal-eats-the-reserve.md), which is still open.

## Promises, against records of random faults

Five loads of 100 s recorded what clients sent and got, and searched the disks.

| Seed | Nodes | Faults of nodes | Entries |
|---|---|---|---|
| 7301 | 3 | Cut, muted, suspended, emptied, all rebooted, a new key | 4,015 |
| 7302 | 3 | Power cuts of one, most and all; hung and full disks | 4,357 |
| 7303 | 5 | Drains, swaps and changes of policy, overlapping with kills, cuts and emptyings | 2,959 |
| 7304 | 3 | Killed, paused, cut, emptied, all rebooted | 4,990 |
| 7305 | 3 | Power cuts of one, most and all; a kill; a full disk | 2,995 |

| Promise | Looks | Broken |
|---|---|---|
| The log has no gap, and each edit once | 19,316 | 0 |
| A saved text is served with every owner away | 5,728 | 0 |
| So is a confirmed file | 1,239 | 0 |
| Those are on a majority of disks after a power cut | 133 | 0 |
| 30 s after a retraction, no node's file has its text | 17,495 | 2 reports, explained below |
| In the end, no node has a retracted text or file | 12,855 | 0 |
| Nor a replaced text | 11,684 | 0 |
| Nor a rejected one | 4,193 | 0 |
| An uncached text is on no other disk | 18,856 | 0 |

The checker was written for 9996345b, and made four kinds of report:

- **Two texts of a retracted post were in a journal** (7302). They were revisions, made 0.4 and 1 s earlier, that got no number. No later search found them. The journal holds a rejected text for about a second.
- **Sixteen bare clients got no verdict** (7301 to 7303). They leave out a tenth of their bodies and wait to be asked. A revision now [waits until it is sent with its text](bugs/pending-revision-erases-text.md), and nobody asks for that.
  All six that were examined had such a revision. For 7304 and 7305 the load sent every revision's text, as the protocol says to, and the checker reported nothing at all.
- **Fourteen pages of pins differed from the log** (7301, 7302). The one that was examined left out a retracted post, which that page now does on purpose.
- **One conflict named a cause that the model did not** (7303). The cause was the entry that had changed the door, as the protocol says.

`workloads/small/{power,texts,crashes}.toml` each passed with seeds 7311 and 7312.

## Stories

Of 57 older stories on texts, files, erasure, purges, disks and moves, 55 ended rightly.

- `revision-and-crash-lose-files` holds up every write under `bodies/` but those to `staged`, so it could not set itself up. Its copy in `known-issues/stories/kept` spares the journal instead, and passed.
- `log-disk-full` failed in each of three runs, and passed in one at 9996345b. It starts a node again once the killed one's main thread has ended, and the folder was still locked. It passed when it waited for all the threads.

## Attempts on the journal

**A text that one node has only in its journal.** That node was killed, and the post was then retracted, revised or purged. Or the node was removed. Or the host was recovered from it, after it had missed the retraction.
Each time the text was off the disks within 0.2 s of the node's being ready or having stopped, and no reader who asked was given it. A banned member's post was gone 0.9 s after its rejection. Each was run once.

**Every node stops in the middle of posts and revisions, and the owner stays away.** The rounds were a power cut, a kill, a kill and then a power cut during the restart, full disks and then a power cut, and a power cut with one node's `bodies` deleted.
In seven runs (seeds 7321 to 7326), with 31 rounds and 1,440 saved edits, a stranger read every saved text. All posts were then retracted while a node that had some in its journal was dead, and the disks were clean within 0.6 s of its being ready.
Three more runs ended with no finding, since the nodes did not start after a power cut. In two, the remounted images gave I/O errors, probably because another test's mount namespace still held them. The third left no logs.
The same seeds finished in a namespace of their own.

## Read, and not tried

- `take_load` asks whether the cache is in the sender's epoch only after it has taken the texts. If a whole change of epoch ran between those two lines, it would acknowledge texts that it had just dropped.
- A revision that shares a run with a retraction or with moderation is proposed even if its texts were sent over 20 s before. If its gate then died before handing them over, the post would be blank until its author was back. The author would not have been told `saved`.

Restores, five replicas from the start, the upgrade from staging, and full-size loads were not run.
