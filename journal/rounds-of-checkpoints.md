# Rounds of checkpoints

## The problem

Each busy shard logs a checkpoint every four seconds. One thread stored them in turn, with three syncs each, and a replica applied nothing past one until the one before was stored.
With 64 shards that is 48 syncs a second in a row, at any load, and merges added two for every third checkpoint. A disk that took over about 17 ms a sync fell behind for ever. [The bug](bugs/checkpoints-need-48-syncs-a-second.md) has the symptoms.

## The design

| Part | What it does |
|---|---|
| `replica/consensus/replica/feed.rs` | Gives the machine each checkpoint as soon as it is agreed. The machine's budget of 192 MiB bounds what waits. |
| `store/state/flush.rs` | Writes a shard's waiting checkpoints as one layer. Each is first written to a layer in memory, by the code that writes a single one, so roots, digests and the log's bytes are the same. |
| `store/state/round.rs` | Stores all shards' layers and finished merges together: write, secure, rename, sync the folder. |
| `store/state/redo.rs` | Secures the writes to many files by copying them to one *redo file*, and syncing that. |
| `store/state/transfer/arrival.rs` | Takes in the snapshots that end together, with four syncs for all, and two more if they replace older copies. |
| `replica/machine/work.rs` | Does rewinds, snapshots' chunks and discards before the next round. A rewind drops its shard's waiting checkpoints, and syncs nothing. |
| `server/node/apply.rs` | Holds back only the tasks of a shard whose state is being replaced. After a round it leaves the disk alone for three times as long as the round waited, two seconds at most, unless 32 MiB are due. |

A round has two syncs, and a third if it makes a shard's first log or a new redo file. Two exceptions cost no more than the old way did:

- A round of up to three files syncs them as they are. On a quick disk nearly every round is of one shard, so nothing is written twice.
- A write of over 256 KiB is synced in its own file. Its bytes cost more than that sync.

A redo file is closed at 32 MiB, or after ten seconds with no round. Each file that it names and that is still in use is then synced once, between rounds. Small layers live for about a quarter of a minute,
so most are removed before the system has written them at all.

## Why it is safe

What must hold is as before. When `Report::Flushed(i)` is made, the state at `i` outlasts any crash, since the write-ahead log may then be trimmed up to `i`. After any crash, a shard opens at some checkpoint that it really had.

1. **Names decide what is stored.** A start takes the longest chain of layers by their names, as it always did. A record of a redo file only supplies bytes for a file that exists under the record's name.
2. **A name comes after its bytes.** A draft is renamed only once its bytes and its shard's new blocks are durable, in their own files or in a redo file whose name is durable. A new log's name is synced before its first layer is renamed.
   So every layer that a start finds is whole once the records are replayed, and so is the log up to that layer's head.
3. **A report comes after the name.** Readers, snapshots and consensus learn of a layer only after the folder's sync. Layers that a merge covers are removed only then. If one of those comes back without its bytes, the start removes it unread.
4. **A record never contradicts its place.** Layers never change, and a log only grows, so a record of a round that ended is true for good. A round that was cut short may leave records for places that are later written differently.
   So a start makes a new redo file of only what is in use, and removes the old ones durably, before any round. After an error the next round first syncs all named files and removes all redo files.
   Bytes with bad blocks, which a snapshot may carry and mending may overwrite, never enter a redo file.
5. **A redo file outlives its use.** It is removed only once each file that it names is synced, or durably gone. A copy that is set aside is synced before it is renamed. A failed sync of such a file stops the node,
   and the start writes every record again, even if the bytes seem to be there.
6. **Checkpoints that are dropped were never reported.** A rewind, snapshot or discard drops those that wait. The log still has their commands, so that is the same as a crash before the round.
7. **The rest stays.** A checkpoint is given to the machine only once a majority agrees on it, or it is marked unchecked. `before_flush` is called for each shard before its blocks are written.

A start may find no room for a record, since a power cut takes back the room of what was not synced. The bytes then stay in memory, where reads find them, and the redo files stay until they are written (`unwritten.rs`).

A redo file can rot like any other. That matters only if the power also fails before the system has written the files themselves, which takes about half a minute. Those then fail their checksums, and are mended or fetched like any damage.

`tests/machine/rounds.rs` cuts the power between any two writes of a life with rounds, merges, settling and snapshots, in three ways each, and again during the next start.

## Options

None of these was built, so they have counts and no timings.

| Option | Syncs in a round of 64 shards | Why not |
|---|---|---|
| Only join a shard's checkpoints, and share the folder's sync | 129, and 2,049 for 1,024 shards | A round would take 26 s at 200 ms. Backups and proofs wait for it, the disk is never free, and an emptied node needs about five syncs for each shard. |
| `syncfs`, or syncs on many threads | 2, or 129 side by side | The disk does the same 128 scattered writes. It would pass tests that only delay each sync. |
| One file of layers for all shards | 2 | Snapshots, backups, mending and setting aside all rest on a copy's having its own files. |
| A redo log of every operation on the folder | 1 | Replaying renames and removals over a folder that has kept some of them is hard to get right. Keeping names out of it makes replay a plain copy. |
| Fewer shards, or a longer period | | It only moves the limit. |

One guess was wrong. We first synced no part of a snapshot until it was whole, and a power cut then lost a transfer's progress, which two tests noticed. A part is now synced once it has a quarter of a chunk to lose.

A leader still logs a shard's next checkpoint only once it has stored the last. That makes less work on a slow disk, and holds up no command.

## Measured

Three nodes of a debug build took 30 posts a second on a crowded machine, once for each row. Syncs were delayed, and could overlap.

| Case | Before | After |
|---|---|---|
| One disk of 50 ms, and another node dies | No retraction in 90 s | Saved within a second |
| Away for a minute, 25 ms | Never ready | Ready at the first look, after 15 s |
| The same with 1,024 shards, 50 ms | | The same |
| Emptied, 50 ms and 200 ms | A few shards after 180 s | Ready after 10 s and 42 s |

We have not timed `worst-day`.

## What is left

One node was given syncs of 100 ms that wait for each other, and another node was killed. The shards that the dead node had led still had no leader after 28 s, and a retraction was not saved in 90 s.
The slow node's writes of the log took over a second, so other threads must have had many syncs queued. Checkpoints add at most one. We suspect the caches of texts, but did not trace it.
A candidate with a quick disk also allows only for its own disk, so it gives up before such a voter's answer comes, and its patience grows by only 75 ms a term.

Both have [been fixed since](bugs/serial-slow-disk-stops-elections.md). The queued syncs were those of the caches' marks.

## Checked again

These runs were of an optimised build of 8f23e779, side by side on one machine.

[A script](experiments/slow-disk-matrix.py) timed a node's return at 30 posts a second, once for each case. Each cell has the seconds until it was ready, with its own disk slow, and with all three.

| Syncs, ms | Away for a minute | Emptied |
|---|---|---|
| 20 | 1; 1 | 5; 5 |
| 50 | 1; 2, and 3 with 1,024 shards | 9; 9 |
| 200 | 5; 8 | 39; 39 |

`slow-disks-and-a-cut` was outlasted with seeds 1 to 5, and so were `failover` with seed 927569 and `power-cuts` with seed 103381. All 17 stories of stalls passed.

**The run that first showed the stall still fails** with syncs of 200 ms added on all nodes. It is [`nodes-fail`](experiments/last-check/nodes-fail.toml) with seed 930022.
We ran it beside a compiler, and then on cores of its own, with the same result. Edits were saved through a kill, a pause and a cut. But after the power cut at second 57, none was saved until the disks became quick at second 100.
So two later faults found no leader to strike, and 125 and 136 retractions took over 30 s to be hidden, and at most 77. The check of the logs found every entry right. The cause is not known.
