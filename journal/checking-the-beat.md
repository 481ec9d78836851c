# Checking the beat from outside

A model that wrote none of it tried to break [deciding before the commit](beat.md), in half an hour on four cores of an overloaded machine.
It also read the changes to when texts count as synced, to the operator's word, and to the gates. All runs used debug builds.

No saved edit was lost or renumbered, and nothing uncommitted was seen. Three faults of the rewind were found by reading, and are fixed. The runs found three other faults, of which one is open.

## The promises

| Promise | In [Guarantees](../docs/guarantees.md) |
|---|---|
| Before `saved`, a majority has synced the entry and its text, and has given it the same number. It is never lost or renumbered. | 1 |
| Every reader sees a gap-free prefix of one log, and a view's number never falls. | 2 |
| Every edit gets one verdict, the same for every retry. | 3 |
| A retraction hides its post, and its text leaves the disks. A reply that is not stale has all that was known when it was asked for. | 4 |
| Without a majority no edit is decided, and reads go on from a prefix that is marked stale. | 5 |

## What was found

| Finding | State |
|---|---|
| A rewind voided the marks of the shard's cache. So every deposed leader would read its whole log and all its texts again. | Fixed in 1189d2b2. |
| A rewound machine could be read at its checkpoint: it showed 98 entries, and then 62. | [Fixed](bugs/rewound-replica-shows-less.md) in 36b76560. |
| A replica that was cut off again as it rewound answered no read until it reached a majority. | Fixed with that. |
| A replica kept a file that a revision had replaced. | [Open](bugs/missed-revision-keeps-files.md); see below. |
| A shard did not recover in `hearth-sim commands --seed 720081`. | [Fixed](bugs/go-on-misses-empty-node.md) since. |
| `hearth-sim edits --seed 710114` panics in the simulator itself. | [Fixed](changed-tests.md#two-stand-ins-of-the-simulator) since. |

36b76560 also keeps a committed command from lowering the veil's commit index, after a `Commit` that had passed it. That was found by reading, and has no test.

**The replaced file.** In the checker's seed 710604, a post with a file was revised three seconds after one of its replicas had restarted, and the revision's text was `uncached`.
Two minutes later that replica still had the old file, and no other did. No reader was given it. A replica [keeps a post's files](../docs/storage.md#erasure) while it lacks the current text, and such a text never reaches a disk.
So we take it that the file stays until the post is retracted or revised again. We did not repeat it. The sweep could ask a peer which parts it has kept.

**The shard that waits.** Its voters are node 2, which is sound, node 1, which was emptied, and node 4, which has rebooted. Such a shard rightly waits for the operator, but the word to go on, which the simulator repeats each second, never ends this wait.
Node 4's log ends before the change that put node 1 in the place of node 3, so it asks for node 3, which is up and has discarded its replica. Probably no node asks for node 1, so the word never names it. No shard rewinds in this seed.

**The simulator's panic.** Its stand-in for mending expects that no step fails (`edits/audit.rs`), but a step can write, and an injected failure of the disk fell there. A real node returns that error. That code is as it was in 9996345b.

## What was run

The first two rows and the first shared load are from before the fixes, and the rest from after them.

| Run | Size | Rewinds | Result |
|---|---|---|---|
| Checker, seed 710601: three replicas, 240 s of cuts, pauses and kills | 23,212 saved edits | 4 | All 14 checks held. |
| `small/{links,silence,crashes,power,texts}` with seed 7106 | 12,824 entries | 2 | All passed. |
| Checker, seed 710604: five replicas, 200 s of cuts, wipes and moves | 19,343 saved edits | 22 | 13 held, and `erasure` broke once. |
| `small/crashes` at 600 edits a second, with the leader cut off, paused, silenced or power-cut 22 times in 62 s, on three replicas and on five | 74,392 entries, and 39,170 texts on every replica | 41 | Both passed. |
| The shared load of real personal servers, seed 710602: cuts, kills and a wipe | 69,671 events | 4 | Two checks broke; see below. |
| The same, seed 710605: power cuts and hung disks | 40,227 events | Not counted | Three checks broke; see below. |
| The story that changes leaders over decided commands, seeds 7100 to 7199 | 100 seeds | Not counted | All passed. |
| `hearth-sim edits` from 710000, and `commands` from 720000 | 150 and 300 seeds | 15 | One seed of each failed, as above. |
| The tests of stored formats, among them a folder of 9996345b with edits only in its log | 12 tests | | All passed. |

The shared load and its judge were written for 9996345b. We traced their complaints to two intended changes:

- Its six raw clients send some revisions without a text, which now wait for it. So each ended with a run unanswered, and in seed 710602 wrote nothing new after the first minute.
- One of those runs also held a retracted text, and was sent over 500 times, until the end. The nodes' journals had a copy when they were searched. We take it for the newest one on its way, but did not see it go.
- The page of pins now leaves out retracted posts. We looked at three of the five complaints, and each lacked just such a post.

## What was read and held

- Readers, views, receipts and the list of groups see nothing past the veil, and a recovery's readers see only what is committed.
- No checkpoint is given while an early command is held. Snapshots, backups and rows for a peer come from stored layers.
- The cache learns of a command only when it is shown or known to be committed. So an uncommitted retraction or rejection erases nothing. The catalog is never decided early.
- An early vote counts only with the leader that made its item, in that term, and only for a present voter.
- A vote that 9996345b stored decodes as before.

## What was not checked

- Full-size loads, release builds, TLS, and any disaster or backup during a rewind.
- A rewind on a full disk, or of a copy with blocks that no node has. By the code, the latter may need a snapshot.
- The fix of the marks on a long log. Only its unit test shows that nothing is swept again.
- Changes of membership were tried only by the checker's moves and the simulator's seeds.
- The separate gates and the operator's word were read, and had no run of their own. No run had a storm. The change to syncs in 465e7007 was only skimmed.
