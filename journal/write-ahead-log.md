# The write-ahead log

## The problem

Every acknowledgment waits for this log, so it needs one sync for all of a node's shards. And a replica
that silently forgets a synced item can help to elect a leader that lacks an acknowledged edit. So recovery
must cut a torn tail, which every power cut can leave, and report everything else.

The plan was to start with `raft-engine`. We wrote our own first, for two reasons that we then tested: it was
said to tolerate damage in its last file, and the simulator needs a log whose every file call it controls.

## The experiment

`experiments/raft-engine` syncs 300 items of 300 bytes into three files, closes the log, harms it and opens
it again (`cargo run --release -- damage FOLDER`; `raft-engine` 0.4.2). Each cell is what happened in 100
trials, or in one for a removal.

| Harm | Ours | `raft-engine`, default | `raft-engine`, `AbsoluteConsistency` |
|---|---|---|---|
| A flipped bit in the last file | 100 reported | 86 reported, **14 lost items silently** | 100 reported |
| A flipped bit in the first file | 100 reported | 100 reported | 100 reported |
| The last file cut | 100 reported | **100 lost items silently** | 100 reported |
| The last file removed | reported | **lost items silently** | **lost items silently** |
| The first file removed | reported | **lost items silently** | **lost items silently** |
| A torn tail, which is no damage | 100 whole | 100 whole | **100 refused to open** |

Neither mode will do. The default loses synced items. The strict one takes a power cut for damage, so a
power cut on all nodes would look like a lost majority. From inside one file, a cut tail and a torn one are
the same; it takes a second file to tell them apart. We had guessed that the default would swallow most flipped
bits in the last file. It reported most.

The same program writes batches of 300-byte items, each with a sync, for two seconds (`speed`). These are
three alternating runs each, on a shared Intel Xeon VM with a load average near 90 and other work on the disk,
so only large differences mean anything.

| Items in a batch | Ours, items/s | `raft-engine`, items/s |
|---|---|---|
| 1 | 394–788 | 413–642 |
| 256 | 86,000–214,000 | 147,000–294,000 |
| 4,096 | 903,000–1,399,000 | 1,041,000–1,164,000 |

So ours is not faster. It lost all three pairs at 256, by 27–42%, and we did not find out why; `raft-engine`
preallocates its files, and we do not. We keep ours for the first table, and because batches grow with load.

## What we chose

- **One frame for each job, one job at a time.** Whatever arrives during a sync goes into the next frame. Only
  the last frame can be torn, and a later frame's header proves that an earlier frame was synced.
- **A mark in a second file,** written after each sync. At first it was not itself synced, to keep a second
  sync off every edit's path. That lost edits (`bugs/last-frame-flip.md`).
- **Salted header checksums,** so that a member's bytes cannot pass for a later frame.
- **Small values at the head of every segment, and rewriting of stragglers,** so that no idle shard pins one.
- **Compaction by size, not by flush.** The log keeps 128 MiB, or 1 GiB while a peer is away, so a short
  outage is repaired from disk and not by a snapshot. Memory holds only what is not yet applied or sent.
- **No salvage.** A damaged log is set aside whole, and its shards come from peers. Keeping the prefix would
  save transfer, but needs its own crash-safe rewrite, for a rare event.

## What failed

The crash test (a failure at a random step, then perhaps a power cut, 3,000 times) found one bug. Recovery
removed a reclaimed segment on the word of a mark that was written and not yet synced. A power cut then
brought back the older mark, and a sound log was called damaged. Recovery now syncs the mark first.

## Giving up a segment

In the storm, the hot group's p99 was 20 to 35 ms for four seconds and then 50 to 80. That is when the first checkpoints come, so we blamed them,
and then the disk that three nodes share. Spreading the checkpoints changed nothing. But four seconds is also when the log reaches 128 MiB and
starts to remove a segment each second, on the thread that every edit waits for, and on all nodes together. On an idle disk, removing one took 13 to
20 ms and held up another file's sync for 7.

Three ways were built ([patch](experiments/syncs/remove-or-reuse-segments.patch)), and run in turn on `storm.toml` with 20 s of live traffic and three
seeds. Compilers and tests kept the machine's other cores and its disk busy, so the drain took 17 to 27 s whichever ran.

| | Hot p99, ms | Jobs of 10 ms or more, on three nodes | Their sum, s |
|---|---|---|---|
| Remove it on the log's thread | 51, 67, 48 | 116, 152, 126 | 3.8, 4.6, 3.7 |
| Unlink it there, and close it on another thread | 40, 41, 39 | 155, 84, 97 | 4.1, 1.8, 2.2 |
| **Keep its file for a later segment** | 35, 40, 45 | 78, 23, 39 | 2.4, 1.1, 1.2 |

The p99 does not tell the last two apart. Reuse has under half as many slow jobs, and needs no thread in a crate that has none. We had put it off
because a file's end could then no longer tell a torn tail from damage. That was wrong: the mark and the frame numbers tell them apart, and an old
frame has a lower number. Only the last segment may end in old frames, so the others are cut to length as before.

Not tried: direct I/O.

## Read against the system's calls

Neither this log nor the layers use a storage library, so what they assume is POSIX, Rust's `std::fs`, `crc32fast`, `xxhash-rust` and
`postcard`. Before 0.1.0 we read each write, sync, rename and removal in `wal/`, `state/` and `bodies/` against those.

| Assumed | Found |
|---|---|
| `sync_data` covers a file's bytes and length, and no name | Each segment, log and layer has its folder synced before anything relies on it. A snapshot's layers are synced under their names before its log is renamed. |
| After a failed sync, Linux may call unwritten pages clean | The node stops. Recovery writes the last frame again, and a flush starts again from the last layer. A snapshot's part is only read again, so there the loss shows later, as a bad checksum. |
| A folder that exists is durable | **Not so** after a kill between `mkdir` and the sync. The data folder is now synced at every start. |
| Writing part of a sector cannot harm the rest of it | True of most disks. If it does, and the mark has the frame, that is reported as damage. |
| The node can always open a file | Clients may take all but a fixed number of descriptors, while the body caches hold one for each file. |
| XXH3 and `postcard` give the same bytes in later versions | `postcard` 1 documents a stable encoding, and `xxhash-rust` 0.8 follows the reference 0.8. The stored releases test both. |
