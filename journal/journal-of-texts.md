# One journal of texts for each node

## The problem

A text cannot be in the log, since a retraction must erase it. It therefore has a way of its own to a majority's disks, and that way had become the slowest part of saving.

- A post's text was cached when its entry was applied. The gate then asked every replica to sync that shard's cache, which was a further round trip and a sync for each shard. In a storm that was 18 ms of a post's 52, and 120 of the 899 µs that a live edit cost three nodes.
- A revision's text was staged before its proposal, by a request and a sync of its own. That [broke three promises](bugs/staging-keeps-blocks-and-drops-texts.md).

## The options

| Design | Syncs before `saved` | Messages for texts | What it needs |
|---|---|---|---|
| Ask after the verdict, and stage revisions (before) | The log, then each shard's cache | A load, and a request and reply for each shard | |
| A journal that turns over (the prototype) | The log and the journal, side by side | A load, and one acknowledgment for each sync and node | Copying what still waits into the next file |
| **A journal whose records are erased singly (built)** | The same | The same | A count of users for each page |
| The commit proves the texts | The same, or one | None beside Raft's | A replica withholds its Raft acknowledgment until it has the item's texts |

**The commit as the proof was weighed and not built,** so it has no numbers. It would save the acknowledgments, and a revision's wait before its proposal. Against that:

- Raft acknowledges a prefix. One long text on a thin line, or one full cache disk, would hold up every later item of its shard, retractions included. Today a retraction passes both, and the tests require it.
- A text goes from the gate to the replicas, and not through the leader. If the gate dies in between, an item is in the log whose texts nobody has. The leader would have to carry all texts, or replace such items.
- A replica that catches up must acknowledge items whose texts were retracted, evicted or never cacheable. So the rule needs exceptions that depend on later state, in the part of the system that is hardest to test.
- The borrowing and handing over that it was hoped to delete are still needed for replicas that were away, for files, and for posts that carriers deliver bare.

Posts, which are most texts, already wait for nothing in the chosen design. What the other would add is one round trip for revisions.

**Turning over lost to single erasure.** The prototype wiped a whole file every two seconds, after copying what still waited and syncing every cache. A retracted text lasted about four seconds. On a full disk the copy fails, so nothing could be wiped at all.
Zeroing a record in place needs no room and no other sync. The zeros ride on the next batch's sync, and a page is reused once they are durable, so most syncs change no file's length.

## What was built

- The gate sends a round's texts to each set of replicas in one message. Each replica queues them for one thread, which writes all shards' texts with one sync and sends each gate's node one message.
- At the verdict the gate looks at what has come. If a majority of the voters that the leader names has acknowledged, in the same epoch and within 20 s, the answer leaves at once. Otherwise it waits for them, and only if too few can does it [ask and hand over](../crates/hearth-server/src/bodies/handover.rs) as before.
- A revision waits for the same acknowledgments before it is proposed.
- The caches are synced together twice a second, so a page's records die together and their zeros join into one write. A second loop, which waits for no sync, erases the copies of what was retracted meanwhile.
- A text that a cache may have lost goes back to waiting. Its verdict then decides, as for any late text.
- A purge, a new epoch and a node's leaving overwrite the copies before they are called done. An epoch drops only the texts of shards that may have lost entries, since a saved text may now be only in the journal.
- A record's checksum begins from the file's random name. A start searches the file byte by byte, and a member could otherwise hide a forged record in a text.

## What it costs

- A text is written three times: to the journal, to the cache, and as zeros.
- The text of a rejected post now reaches the disks, for about a second. Before, only a rejected revision's did.
- Each text carries its own shard, group and owner between nodes, so that its bytes are the journal's record as they are.
- Asking and handing over stay, as the way round a full room, a full link or a failed journal. Sending the load again in their place would be refused by the same full room. So `bodies/` did not shrink.

## What it gained by itself

Three alternate runs each of the commit before and the journal alone, in development builds on a busy machine. Three nodes of one core each took 2,250 live edits a second for ten seconds, in the worst day's mix. The clients' round trip was 40 ms.

| | Before | With the journal |
|---|---|---|
| The hot group's median time to a verdict, ms | 58.0; 58.4; 59.5 | 53.4; 55.5; 52.5 |
| Its p99 after the third second, ms | 80.6; 87.3; 86.4 | 69.9; 76.0; 64.2 |
| The three nodes' CPU time, s | 27.6; 27.6; 27.8 | 25.7; 25.4; 24.9 |
| Of that, the threads for sockets and tasks | 9.5; 9.6; 9.7 | 6.2; 6.2; 6.0 |

The journal's own threads took 0.9 s, with about 370 syncs a second on each node. The nodes were nearly full in both, so freed time went into smaller batches, and the fall in CPU understates the saving.
No storm and no full-size run is in these figures.

One run each sent up to 1,800 edits of 30 kB a second, nine tenths of them revisions, with three nodes, two relays and 20 readers crowded on four cores.
Before, writers were told `no_majority` 718 times and 170 runs were handed over. With the journal both were 0, and the median verdict fell from 134 to 72 ms.
The readers were starved in both runs, so these say little about frames. Their p99 was 12.6 s before, and with the journal over 1% of the sightings never came, which missed a rule of timing. [The cause](bugs/frames-read-bodies-that-do-not-fit.md) was in the frames, and not in the journal.

## What is left

- A revision that has waited for its acknowledgments is proposed in a command of its own. Joining the next round would save that command.
- A gate waits for disks that hang for 20 s before it asks them, and then calls them `busy`. It cannot tell them from slow ones.
