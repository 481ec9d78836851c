# The cache follows the log

## The problem

A text travelled beside the log through three queues that dropped when full, and nobody looked for it again. Stories on real processes, written by models, showed this at 981eb36:

| Story | Lost before | Lost now |
|---|---|---|
| Twelve members return with 300 long posts each, and no fault | 297 of 3,600 | 0 |
| The node that took 300 long posts, on 100 Mbit/s, is restarted cleanly | 189 of 300 | 0 |
| A stranger sends 30 MB/s of posts that get no verdict | Other groups' saved texts | 0 of 40 |
| Two replicas crash, and the third has the text but no leader for 10 s | The text | None |
| A node with an old catalog sends texts to a shard's former replica | 5 of 8 | 0 |
| Every node is stopped with a long text on a link | The text | None |
| A failed write, a power cut or an absence | That replica's copy, for good | None |
| A crash just after an unhiding | 2 of 3 copies | None |

Sixteen earlier bugs had the same cause, and their fixes had left seven modules of special cases. Each reacted to one event: a link reopened, a verdict was late, a placement
changed, a snapshot came. Whatever raised no such event stayed lost.

## The rule

What a replica owes follows from its log and its stored marks. What the taking node owes follows from the leader's word. Pushing is only the quick way. [The manual](../docs/storage.md#texts) says what an operator sees, and `hearth-server/src/bodies/mod.rs` lists the steps.
The options below were weighed by reading and counting, and only the chosen ones were built.

### When may the sender be told?

| Option | Cost for a live edit | Why it lost or won |
|---|---|---|
| Texts in the Raft log | None | A retraction could not erase them. |
| Each replica acknowledges each shipment | Three more messages, where a large cluster sends about ten for an edit | Too dear for what is nearly always true. |
| Wait for a sync of the text | One more sync | The [owner's debt](owed-texts.md) covers a crash of all replicas for less. |
| The verdict names what the leader lacked | Some tens of bytes in a message that is sent anyway | Chosen. Only long, lost or repeated texts then take a round trip, to a majority. |

The leader's word alone would not slow a sender whose node is the leader, so long texts always wait for a majority. If no replica can be given a text, the answer is "try again", not
"saved". That makes the sender's outbox the durable queue, also in released personal servers, and a stop needs no queue on disk.

In one run each of a debug build, 2 runs took the round trip while a dozen nodes saved 600 edits a second for 24 s with one node cut off. In the small storm, which sends
duplicates, 182 did, and only 5 texts had to be sent again.

No new flow control was needed. A run that waits keeps its bytes in its sender's budget, which already bounded them.

### How are holes kept?

| Option | Why it lost or won |
|---|---|
| No mark: sweep everything at each start | Simplest, but it reads 50 million entries after each restart. |
| A list of posts | After a restore every post is a hole: over a gigabyte for the large group. |
| Ranges of entries, merged past a bound | One member in ten who forbids caching merges them into the whole log, and the metric would lie. |
| A bitmap of entries (`roaring`) | Chosen. It is exact, and at most a bit for each entry. The log says which post each is. |

A hole that nobody can fill must cost nothing. Asking again on a timer costs in proportion to the holes. So each replica lists its last 4,096 late gains, and a fellow asks only "what is new?".
A replica that was asked before it had the entry counts that entry as a gain too, or a slow fellow's copy would never be asked for again.

The *absence* of the marks means "in doubt". The earlier note of doubt had to be created, and a node with no room for it discarded its whole cache. Removing a file needs no room.

A failed write sweeps the whole shard, since the shelf does not say what it lost. It rests three times as long as that took before the next.

### A text whose owner is connected

A report said that 120 such texts never came, on a dozen nodes with one silent. [That workload](experiments/dozen.toml) did not repeat it at 981eb36 in five variants on enough cores (`vanish`, `pause`, `isolate`,
with relays and without). A sixth, which overloaded its four cores, counted 21. Reading then found three places where a timeout was taken for an absence, each of which can repeat for ever:

1. A node that was quiet for 350 ms counted as having nothing, and its reply was thrown away. Behind a line that delivers in bursts, the text never came.
2. An owner's late answer was kept for 4 s. A reader asks for about 500 texts at a time, so with thousands missing it comes back later than that.
3. The time taken to vet the owner's device came out of the owner's 1.5 s. On a busy node, nobody was asked at all.

`server/seeking.rs` shows the first two. The search now outlives its reader, and keeps what it finds for 20 s. Whether these caused the 120 is not proved. A miss still asks every node.

## What it costs

All of the day's fixes up to 44124f0 were timed together against 981eb36: this rule, the owner's debt, the order of edits, returning edits, revocations and the rest. So no figure here is this rule's alone,
and the fixes that came after 44124f0 are not timed. [The manual](past-runs.md#the-fixes-since-981eb36) has the method and more figures. These are all the runs.

| Figure | 981eb36 | 44124f0 | Change of the median |
|---|---|---|---|
| `hot-group`: saved, p99, ms | 28.1, 23.6, 24.6 | 26.3, 25.2, 25.2 | Within the earlier range |
| Visible, p99, ms | 41.8, 36.4, 37.7 | 40.1, 38.7, 38.9 | Within the earlier range |
| The slowest edit, ms | 44.5, 68.8, 70.9 | 91.1, 65.2, 59.5 | Within the earlier range |
| The nodes' CPU time, s | 110, 99, 103 | 121, 115, 118 | **15% more** |
| `storm`: all have drained, s | 45.4, 35.3, 37.1 | 62.7, 48.1, 49.2 | **33% more** |
| The median server has drained, s | 39.5, 28.9, 30.5 | 31.8, 23.1, 25.5 | 16% less |
| The nodes' CPU time, s | 307, 256, 264 | 427, 345, 351 | **33% more** |
| Memory of a node, MiB | 1,064, 1,106, 1,084 | 1,417, 1,542, 1,458 | **35% more** |
| `far-moderator`: drained, s | 9.13, 9.11, 9.12 | 1.14, 1.14, 1.14 | An eighth |

The storm costs 88 s more CPU time. Spread over the nodes' six cores that is 15 s, and the drain grew by 12 s, so added work is enough to explain it. A later profile showed that it was mostly [the owners' calls](paid-texts.md).
The median server now ends sooner and the last one later, which is also unexplained. Neither commit lost a text in these runs, which have no faults, so they show the price of the fixes and not what this rule gains.

## Lessons of the special cases that this replaced

| What went wrong | What must stay true | Test in `hearth-server/tests/server` |
|---|---|---|
| Copying took a silent peer for an empty one, went by the readers' rule, and was noted in memory. A new disk for each node in turn left no text. | A lender says "try later" when it cannot tell. Texts that are only held back are copied. | `inheriting::each_new_disk_*`, `bodies_that_are_only_held_back_*` |
| Going from three replicas to one lost 10 of 30 texts. | Every replica that stays makes a round for each placement that has lenders. | `inheriting::the_one_replica_that_stays_*` |
| "Copied from a filled cache" was forgotten at each new copying, and then at a restart. A dead node's drain never ended. | That fact is on the disk before a move relies on it. | `inheriting::a_dead_node_is_not_waited_for_*` |
| A replayed revision or hiding erased a newer text. Comparing at once failed too: the files were unread, and the cache was ahead of the state. | Entries up to the mark are skipped. A state that is not level erases only versions that it knows to be earlier. | `inheriting::a_revision_that_is_replayed_*`, `a_checkpoint_between_*` |
| Waiting for a majority kept hidden texts on disk. | A state that stands still is gone by. | `inheriting::a_replayed_hiding_*` |
| A replica saves its commit index only at the next heartbeat, so it can replay a hiding without its unhiding. | A text is let in again only once the stored mark has passed the unhiding. Consensus is unchanged. | `mending::a_text_that_is_offered_after_*` |
| A snapshot discarded the only cache: 0 to 168 of 2,000 texts were left. Replaying only the skipped retractions would keep a fork's posts. | Only leaving the shard discards a cache. A sweep with no marks also erases strays. | `sifting::*` |
| A node that had lost its log kept the texts of shards that moved. Doubting every cache with no *state* would have hit each young shard. | A cache with no replica is erased once a confirmed catalog says that it is not needed. | `sifting::a_node_with_no_log_*` |
| A drain erased the only cache of a shard that was given up. | A node is not drained while it lends one. | `giving_up::a_drain_does_not_erase_*` |
| A lender may not answer, so it dropped late texts. Two models blamed its lending instead, and fixing that gained nothing. | A late text is checked against any level state, and leaves transit only once it is on the shelf. | `inheriting::a_lender_caches_*` |
| The notes outlasted an emptied disk of attachments. The copies of a file went 2, 1, 0. | The marks name the lengths of both shelves' files. | `damage::a_node_that_has_lost_only_*` |
| The bulk link fails apart from the quick one: 36 to 121 of 1,650 texts were lost. The quick link is no fallback, since long texts would hold up Raft. Nor can texts go with each new proposal, which an overloaded leader causes many times a second. | Texts are sent again after the verdict, and only those that are lacked. | `handover::*` |
| A reader's fetch cached an offered text on one replica alone. | An offer goes to every replica, and a gain is told to the fellows. | `mending::a_text_that_no_replica_had_*` |

## Wrong guesses while building it

- Reads seemed safe during a sweep, since the door checks each post's state. It does not for the frame that leads a feed. The door now asks whether the group is swept.
- The first version forgot "filled" at an upgrade and at a new epoch. That would have brought back the drain that never ends.
- It also followed an entry again if the state was level. But consensus hears that a command is applied a moment before the cache does, so the last replayed revision could have erased its own text.
- The hand-over opened the run as its sender had signed it, but a run with grounds is wrapped by then. The failure counted as "no replica", so a returning post was told to retry for ever.
  Only the outside checker's random disasters found it.
- A test waited for a revision to erase the file that it pinned again. That erasure was itself a loss whenever the owner left before uploading the file anew.

## A drain that waited for a replica that was back

The outside checker (`long --seed 81002 --spares 2 --shards 8`, in the fault `move-flap`) gave up on a drain after 90 s. Nodes had restarted during the move, but all links were whole again.

The stored marks ruled out a cache that was never filled. In a second run, the nodes' status ruled out Raft's members and a lender that leads: the shard was settled, under a leader that stayed.

The cause was one timer with two jobs. A whole round that missed a fellow is made again when news is next due, four seconds later. But every round set that time anew, also the short ones for new holes,
which report nothing to moves. So a shard that got a hole every few seconds never made its whole round again, and the move waited the full 120 s for a fellow that was answering. 981eb36 asked absent replicas in a loop that no hole delayed.

Now a round for new holes can only bring that time forward. Making each such round a whole one would also have worked, but at a confirmation and a sync for every hole while a node is down.
`mending::a_drain_ends_once_an_absent_replica_*` failed 5 times of 5 before, and passed 20 of 20 after. A timer that any activity restarts needs a test in which the activity never stops.

## What a review found

| What was wrong | The rule now | Test |
|---|---|---|
| Each cache had its own loop, but purges had one for both. With either disk hung, the first purge never ended, so the second erased nothing on the sound disk. | Each cache clears its own purges. | `erasure::a_hung_disk_*` |
| `purge` did not ask about the disks, and a removed node ended without a word about a file that it could not overwrite. | Settling says whether it erased. `purge` names the nodes that have not. | `dropping::a_purge_names_*` |
| A try at a file that cannot be overwritten brought the next round at once, and every sixteenth round queued all such files again. So sixteen of them were rewritten without a pause, for ever. | One is tried at a time, and that brings no further round. | `overwriting::tending_comes_to_rest_*` |
| A revision that came before its text erased the files that it pinned again, on every replica. | They wait 10 s for the text. Waiting until it comes would keep a withdrawn file for as long as its owner is away. | `mending::a_revision_whose_text_*` |
| A sweep read the cache under the lock that applying takes, so a disk that hung just then stopped the shard. This was found by reading. | It reads first, and checks under the lock that nothing has changed. | None hangs just that read. |
| A new replica counted what its fellows had evicted as holes. | It takes over their word, once it has asked for everything else. | `evicting::a_move_after_evictions_*` |

Two simpler ways to take over an eviction were ruled out on paper. Noting it as soon as a fellow says so would skip that owner's older texts, which the fellow may still hold, since
borrowing goes newest first. Believing any one fellow would let one small disk make a majority say "evicted", and so end the owner's debt for a text that was only lost.

No withdrawn text was found to stay or come back. [One story](experiments/cache/withdrawals-in-churn.py) withdrew 3,576 long posts while 4 MiB caches compacted and nodes crashed, and 2,064 more with one cache on a disk of 5 MB.
