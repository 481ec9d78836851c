# Storage

## The problem

Every replica applies every edit, so its cost counts three times. The aims were about 3 µs of CPU for each edit, at most 250 bytes of disk for
each entry, 2 GiB of memory with 50 million entries, and a restart in 5 s. Earlier trials had shown that three `fjall` rows for each edit cost
24 µs, so writing behind was a given. The disk limit was the harder one: a post that is signed alone is 466 bytes as a run, and its entry, its
wrapper and its verdict would add about 350 more.

**About the figures.** They come from `examples/apply` in `hearth-replica`, on a 32-vCPU Intel Xeon VM whose load average was between 50 and
160 from other work, unless a line says otherwise. Cache misses cost several times more then. Runs that are compared ran side by side, or else
their loads are given. CPU time covers applying, flushing and compaction.

## What we chose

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

## How the cost came down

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

### A row for each verdict, or leaves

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

## Fifty million entries

One group, runs of 16, at low priority: 132 bytes of disk for each entry, a peak of 1,429 MiB, and 0.75 s to open again. With runs of one we
stopped at about 18 million entries, with 3.02 GB of log and 0.99 GB of tables: about 218 bytes each. Those limits hold.

The cost of an edit does not stay level. It was 7.6 µs over the first 5 million, 12.4 over the next, and 15 to 18 from 20 million on. Once the
group outgrows the cache, an edit that names an old post reads its verdict and its page of marks from the tables, on the applying thread. A
cluster pays for signatures and consensus on top, which do not grow, so whether its last million run at 70% of its first is for the whole
workload to show. Reading those rows on other threads ahead of applying is the next thing to try.

## Wrong guesses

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

## What is left

A bad checksum in the tables costs all of a node's shards, since they share files. A discarded shard is swept row by row, because `fjall` has
no range delete. A keyspace for each shard would mend both, at the price of 64 times the memtables; we did not try it.
