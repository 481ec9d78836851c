# Storage

## The problem

Every replica applies every edit, so its cost counts three times. The aims were about 3 µs of CPU for each edit, at most 250 bytes of disk for
each entry, 2 GiB of memory with 50 million entries, and a restart in 5 s. Earlier trials had shown that three `fjall` rows for each edit cost
24 µs, so writing behind was a given. The disk limit was the harder one: a post that is signed alone is 466 bytes as a run, and its entry, its
wrapper and its verdict would add about 350 more.

Rows were first kept in `fjall`, and are now in sorted files of our own. [The second design](#the-second-design-layers) says why; the
sections before it are the first.

**About the first design's figures.** They come from `examples/apply` in `hearth-replica`, on a 32-vCPU Intel Xeon VM whose load average was between 50 and
160 from other work, unless a line says otherwise. Cache misses cost several times more then. Runs that are compared ran side by side, or else
their loads are given. CPU time covers applying, flushing and compaction.

## The first design: `fjall`

- **The log holds runs, not entries.** An entry repeats its edit, and a run repeats its device. A block stores each field once, and the entry
  and the signed run are both made again from it. We pack an edit only after checking that encoding it again gives the signed bytes; an edit
  that spells out `after: null` is valid, and would otherwise lose its signature. The log takes 164 bytes for each entry when every edit has a
  signature and an `after` of its own, and 80 in runs of 16.
- **A timeline page is stored as 64 numbers.** The wrappers are all in the log.
- **Verdicts are packed into leaves**, sorted by id and so by time.
- **Two generations in memory.** Using a row makes it young, and the old generation is dropped whole, outside the lock, once its last change
  is flushed. There is no list to maintain for each use, and "not in memory" always means "current on disk".
- **One snapshot of the tables for all readers**, taken after each commit under the commit's lock. That closes `fjall`'s half-visible batch,
  and no reader waits for a commit.
- **A chain of links in every table.** `fjall` drops the rest of a journal silently at the first damage. Losing the newest commits everywhere
  is harmless, but a gap is not, so each commit adds its number to each table and removes the one before.

### How the cost came down

3,000 groups, runs of 64, a checkpoint every 300,000 edits, 3 million edits. The 515,000 joins before them are not counted.

| Step | µs for each edit | Peak MiB | Load |
|---|---|---|---|
| First version: a row for each verdict, open timelines stored whole, `serde` everywhere | 14.8 | 1,297 | 50 |
| Leaves; all timelines by number; direct CBOR for common shapes; marks with no pointers | 9.6 | 1,280 | 63 |
| Full timelines leave memory with their flush; a bound for withdrawals; a smaller cache | 7.5 | 916 | 63 |

The rows differ in one more way: their runs claimed times up to 6 hours, 20 seconds and 0 seconds old. Side by side, 20 seconds against 0 made
no difference (8.3 and 8.7 µs); 6 hours was not run that way.

The aim of 3 µs is missed. SHA-256 is about 0.55 µs of the last row. No other function has more than 6%: the rest is cache misses, fresh
pages from the kernel (15% is kernel time in applying and flushing) and `fjall` (21%).

#### A row for each verdict, or leaves

`experiments/storage/a-row-for-each-verdict.patch`, side by side, 3 million edits each:

| Traffic | Rows, µs | Leaves, µs |
|---|---|---|
| 3,000 groups, times in order | 11.3 | 8.7 |
| 3,000 groups, each run up to 20 s old | 10.5 | 8.3 |
| One group, runs of one | 12.6 | 10.6 |
| The same shard copied to another store | 10.7 s | 5.1 s |

Leaves have a weak case that we did not measure: a thin backlog whose times fall into a dense history rewrites a leaf for each verdict. And a
look-up needs a scan, which has no filter to help it. In a group of 15 million entries those scans were 20% of all CPU time. Ending the scan
just past the expected leaf, so that it skips newer files, is in the code; our runs before and after it were too noisy to show a gain.

### Fifty million entries

One group, runs of 16, at low priority: 132 bytes of disk for each entry, a peak of 1,429 MiB, and 0.75 s to open again. With runs of one we
stopped at about 18 million entries, with 3.02 GB of log and 0.99 GB of tables: about 218 bytes each. Those limits hold.

The cost of an edit does not stay level. It was 7.6 µs over the first 5 million, 12.4 over the next, and 15 to 18 from 20 million on. Once the
group outgrows the cache, an edit that names an old post reads its verdict and its page of marks from the tables, on the applying thread. A
cluster pays for signatures and consensus on top, which do not grow, so whether its last million run at 70% of its first is for the whole
workload to show. Reading those rows on other threads ahead of applying is the next thing to try.

### Wrong guesses

- **That rows were what made small groups dear.** With a checkpoint every 50,000 edits, flushing and compaction are half of the cost, and a
  third of a small group's rows are counts and top nodes. Storing those as one row changed nothing: 14.0 against 14.6 µs, and 13.2 against 13.1
  (`experiments/storage/one-row-for-small-rows.patch`).
- **That withdrawals could always be looked up.** They are 3.5% of edits, but with leaves each look-up is a scan. One more bound in the
  author's row removes it.
- **That a cache of devices was cheap.** It was 41% of reading the log back: three dependent cache misses for each run. Shelves of 64 authors
  leave one.
- **That damage should mean a rebuild at once.** A bit flipped in an old block made a replica erase its shard, even when it was needed for the
  majority. Now only that read fails, until the peers can carry the shard.
- **That `fjall` reports a damaged folder as damage.** Without its version file it reports "already exists", and the node never started
  again. A fault test found it.
- **That a node could stop on a bad row and be started again.** The row was met while a peer was being rebuilt from it, so the group stopped
  until an operator came. The node now starts over by itself. Our first mend missed damage that recovery meets, and the same test caught that.

## The second design: layers

**About these figures.** They are from a 32-vCPU AMD EPYC VM, about twice as fast, with compilers running on a third of its cores. One build's
CPU time varied by 15% from run to run. *The trace* is one node's commands from a real `storm.toml`, 2.5 million edits after the loading,
applied again by a variant of `examples/apply` with a checkpoint every 800,000.

In a storm node's profile, applying, flushing and compacting took 52%. Functions of `fjall` alone were 15%: 10 points of that were look-ups on
the apply thread, since a verdict's leaf needs a range scan across every memtable and file. And it repeated our work. A checkpoint has
already gathered and synced its changes; `fjall` then put each row through a journal, a skip list, a file and a block cache.

| Option | What it would leave | |
|---|---|---|
| A cache large enough to read nothing back | everything on the write side | Tried: 6.9 µs against 4.6, and stalls of 199 ms. See below. |
| One checkpoint for the whole storm | the look-ups; a restart replays it all | Tried with that cache: flushing fell from 2.5 to 1.2 µs, at 2.0 GiB. |
| `fjall`'s bulk ingestion | the look-ups; it is not atomic across keyspaces | Not built. |
| A copy-on-write B-tree | a page and its path rewritten for each cold row | Not built. |
| **One sorted file for each checkpoint, merged in tiers** | merges | Chosen. |

Rows are never removed and a shard has one writer, so the whole of it is 650 lines. It needs only the `Disk` trait, so the simulator now
runs the real storage under power cuts. A verdict is a plain row again, found by a filter and one read. In memory, a group's verdicts between
two checkpoints are appended to one *sheaf* that the flush shares, where they were in a map and a list; and a changed page is no longer behind
an `Arc`, whose check for sharing is an atomic step that waits for every earlier store.

| CPU for each edit, µs | `fjall` | Layers | Of which applying | Peak MiB |
|---|---|---|---|---|
| The trace, two pairs of runs | 4.8, 5.3 | 3.1, 2.9 | 3.3, 3.5 → 2.4, 2.2 | 1,360 → 990 |
| `apply`, 3,000 groups, runs of 20 | 4.5 | 2.9 | 3.3 → 2.3 | 1,326 → 951 |
| `apply`, one group, runs of one | 6.3 | 4.1 | 3.9 → 3.3 | 647 → 386 |

The trace's slowest command went from 56–77 ms to 9–10 ms, which is now about what freezing the largest shard takes. In a real node the
same work costs nearly twice what the trace does, because every other thread evicts its cache lines; the body cache adds a sixth.

Files of one shard that never change also mended three things that we had left: damage costs one shard and no restart, a snapshot can
[resume](snapshots.md#going-on-after-a-break), and a flush that finds the disk full can be run again.

### Deciding on the leader alone

The leader could send its rulings, so that followers only apply. `experiments/storage/decide-on-the-leader-alone.patch` runs the benchmark
once keeping each ruling, and again following them. It charges nothing for encoding or sending them, so this is the most that could be won.

| µs for each edit, flushing included | Decide and apply | Apply only | Saved on each follower |
|---|---|---|---|
| 3,000 groups, runs of 20 | 2.90 | 2.39 | 0.5 |
| One group, runs of one | 4.12 | 3.43 | 0.7 |

Deciding mostly pays for the cache misses that applying would meet next. A follower must still hash, change pages, and keep verdicts and
authors for the day that it leads. That is about 6% of a storm node's time, averaged over three. For it the leader would have to decide on state
that is not committed and undo that when it loses an election, and comparing digests would no longer check the rules. We kept deciding
everywhere.

### Two ways to hide the misses, both left out

What remains is SHA-256 (15%) and about ten dependent cache misses for each edit.

- **Warming.** Follow one pointer of 64 edits at a time before admitting them, so that misses overlap
  (`experiments/storage/warm-the-cache-first.patch`). Applying the storm's trace took 2.41 µs against 2.45. A trace of `hot-ceiling.toml` took
  1.90 and 2.00 against 2.26 and 2.21, which is 2% of that node: too little for a second copy of what the rules read.
- **Reading ahead.** A thread decodes waiting commands and loads the cold posts that they name
  (`experiments/storage/read-ahead-on-another-thread.patch`). The first design had named this as the next thing to try.

Loading one group through three 4-core nodes, with no compiler running, in thousands of edits a second:

| Million | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| As it is | 241 | 202 | 197 | 193 | 186 | 181 | 182 |
| Reading ahead | 265 | 191 | 171 | 167 | 168 | 157 | 153 |
| Warming, and checkpoints after 64 MiB instead of 32 | 286 | 229 | 208 | 206 | 209 | 198 | 190 |
| All three | 301 | 241 | 209 | 204 | 193 | 193 | 184 |

Reading ahead took a third of a core to decode everything a second time, on nodes that had little to spare. We did not run it at 50 million,
where cold reads are a fifth of the apply thread and it has more to win. None of the four keeps the rate level.

### Where applying's time goes in a node

In a storm with long commands, the apply thread took about a quarter of a node, and 5 to 6 µs for each edit. Of 1,823 samples of it, with call graphs:

| Part | Share |
|---|---|
| The rules, and changing pages | 53% |
| Of that, reading rows from the layers | 6% |
| Of that, searching the sheaves | 4% |
| Caching texts | 18% |
| Opening runs, which hashes each edit again | 10% |
| The log's blocks | 4% |
| Sending the answers | 3% |

We had hoped to redesign one large part, and there is none. Warming was tried again, since its searches of older sheaves had each taken an atomic step, which keeps misses from overlapping. With
[no such step](experiments/storage/warm-the-cache-with-no-atomic-step.patch), applying took 0.99 cores over three nodes against 0.92 to 0.96 without warming. It stays out.

One thing was waste. Every run asks whether its group has twins, and a memo that does not exist cost a hash and a look at every layer's filter each time. Absence is now cached like any row. That was not timed by itself.

Followers that apply backlog later were not built. They would move at most a sixth of a storm's CPU to after it, and a follower that is behind can neither answer readers nor take over at once.

### Fifty million entries, on a cluster

The limit that gave trouble is that the last million edits load at 70% of the first million's rate. An early run of the layers reached about
60%; its report was lost. One group has one apply thread, which is busy for nine tenths of the loading, so we compared its profile in the
second million with that in the 26th and 46th.

| What grew | µs for each edit | What we did |
|---|---|---|
| Searching the body cache's sorted index for each new post, which is never there | 0.4 by the 11th million | A first version is added without a search. |
| Reading an old post's verdict and marks | about 1.2 | The `ahead` thread reads them. |
| Zeroing erased bodies, on other threads. A body file was written megabytes at a time, so Linux cached it in huge folios, and ext4 walks a whole folio for each small write. | about 1.1 on `flush`, and more on the cache's own thread | Bodies are written 32 KiB at a time. |

Reading ahead lost above because it decoded every command twice. Now the apply thread opens up to 1,024 runs, hands over the ids that it
lacks, and starts admitting. It takes what has been read when each run's turn comes, and never waits.

Other work kept the machine's remaining 12 cores busy, and that moves a million's rate by a quarter either way. Checking signatures is the
same work in every million, so its CPU time shows how slow the machine was. All times are µs for each edit, averaged over the three nodes.

| Run | Million | Edits a second | Signatures | `apply` | `ahead` | `flush` |
|---|---|---|---|---|---|---|
| With the first mend only | 1 | 174,520 | 4.4 | 5.1 | | 1.1 |
| | 50 | 116,279 (67%) | 4.7 | 7.7 | | 6.0 |
| With all three | 1 | 158,146 | 4.6 | 5.2 | 0 | 1.1 |
| | 50 | 99,735 (63%) | 6.0 | 8.7 | 1.7 | 3.2 |
| The same build, with compilers paused | 1, three times | 157,087, 172,155, 169,803 | 4.0–4.5 | 5.0–5.3 | 0 | 1.0–1.2 |
| | 54, 55, 56 | 138,443, 145,190, 129,763 (83%) | 4.1–4.7 | 6.0–6.8 | 1.3–1.5 | 2.5–3.0 |

Both whole runs missed the limit. In the second, the machine was 30% slower at the end than at the start. The last pair of rows were taken
within a minute, by loading on from the kept history (`experiments/storage/load-on-a-kept-history.patch`). A whole run on a quiet machine is
still owed. One first million, on the build before all three mends, ran at 218,854, against which those three would be 63%. We do not
know why it was so fast, and have no late million from that moment.

[Performance](performance-0.1.0.md) has the other figures. The full size also showed three faults that no small test had.

- **A follower can end a burst seconds behind.** Only the leader's applying paces the writers. In the first run, joins took up to 3.2 s for
  the first four seconds, and then 3 ms. Verdicts were slowed over the same seconds, as they are while a node's apply thread is busy, so we
  put it down to a follower that was catching up. One that is a second behind now passes its readers on. We did not slow the leader to its
  slowest follower, since one sick node would then slow every write. The second run had no such joins.
- **A restart read the whole body cache before its first checkpoint**, because erasures must be durable by then. With 3.3 GB of bodies that
  held up checkpoints and snapshots for over 25 s. The erased keys now go to a small file instead, and the reading goes on beside.
- **Every view asked for its missing bodies on the same two-second tick**, and each of the three nodes rebuilt old pages to answer. Joins that
  met the tick took 20 to 100 ms, going by the seconds in which they fell, so their p99 was 45 ms against 5.7 with 500,000 entries.
  Each view now counts its pauses from its own first miss, and a node that is asked looks in its cache first. The runs above were before that.

### Wrong guesses

- **That the storm thrashed the cache, so a larger one would help.** It was slower. Clearing fresh pages became the top of the profile,
  and the same few commands stalled for 100 to 200 ms in each run, which we put down to large maps doubling. Using less memory was the cure.
- **That a body cache may forget old bodies cheaply.** To bound its index we first let it keep four million. Old pages then came without
  their bodies, because an idle personal server is online but not connected, and nobody dials it. The index now takes 18 bytes for each body
  instead of up to 39, and the cache keeps them all.
- **That the rate falls only because of cold reads.** A tenth or more is lost in the second million, before much is cold.
- **That slow joins after a burst were a long tail since the checkpoint.** A new view is placed at the head, and reads no tail.

### What is left

The bottom layer is rewritten whole, verdicts and all, to reclaim hidden pages; keeping verdicts apart would spare most of that. A restart
reads every file of the body cache, under a lock that applying needs too: for those 22 s, the slowest verdict of a second took
about 30 ms instead of 4, and a bulk load ran at a third of its rate. The body cache could be addressed by a post's place in its channel, which needs no hashing and 8 bytes.
A follower that lags can still be elected, and must then catch up before it answers.
