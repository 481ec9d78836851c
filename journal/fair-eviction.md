# What a full cache gives up

## The problem

The cache had a fixed 4 GiB, and past that dropped the oldest 8 MiB file of its largest shard. Every replica dropped the same texts, so an eviction was a
loss for as long as the owner was away. The one large group's 50 million events do not fit in 4 GiB at all. Three stories on real processes showed the rest:

| Story | At 981eb36 | Now |
|---|---|---|
| A stranger floods a group in the same shard | 20 of a quiet group's 20 texts are gone | 0 |
| One member uploads 40 MiB into 32 | Another's pinned photo is gone | It opens |
| 64 shards share 64 MiB, so each has one file | 14 of 100 groups lose their newest text, while 86 keep their oldest | 0 lose their newest |

Erased records counted against the limit. So did the limit on open files, since each file held a descriptor.

## The rule

Nothing goes until the disk, the memory or the operator's limit calls for room. Then groups are levelled, members within a group too, each member's oldest go
first, and a group's pinned posts last. [Storage](../docs/storage.md#a-full-cache) has the details.

Pins come last only within their group. If they came last in the whole cache, a flooder would pin their own files and evict the neighbours.

## How to know whose a body is

Only the last was built. The others were ruled out on paper.

| Option | For | Against |
|---|---|---|
| Walk the groups' timelines | No new format, no memory | Reads every wrapper for each round. Timelines do not give the sizes of attachments. |
| Sample records, and look their posts up | The same | A record did not name its group, and a part's id hides its post's. |
| A label in each record; read the files when full | No memory | Minutes for a cache of hundreds of GB, just when the logs need room. |
| That, with a summary for each file | Little memory | Erasures make it wrong, and it cannot order a member's texts within one file, which is the third story. |
| A label in each record, and 8 bytes of it in the index | Exact, with no counters to keep right and no work until the cache is full | 24 more bytes on disk for each body, and 27 in memory instead of 18 |

Age is the entry's number. The time in a post's id needs no label, but it is the author's claim: one evicted post that is dated next year would make all their later
holes count as evicted. The place in the files does not do either, since mending and compaction both append old texts.

Since a member's texts go oldest first, "evicted" is one number for each member of a group, which is small enough to store. That tells mending and the owner's
debt that an absent text is no hole. A hole below that number is excused too; it would have been next to go.

## Freeing the room

The first plan was to erase each victim as a retraction is erased, and compact later. That is a small write for each of millions of records. Instead a round only
*spares* them, and they go when their file is compacted, which overwrites it in one pass. Until then they can still be read.

A round frees a part of the limit, and spares twice that. [The experiment](experiments/cache/full_cache.rs) writes 1 GiB from 255 groups of very uneven size into
256 MiB, in a debug build on a memory disk, once each. Bytes written include the overwriting, so dropping whole files would come to about 1.8.

| Freed in a round | Bytes written for each byte of text | Live at the end | Rounds | Each took |
|---|---|---|---|---|
| 1/8 | 4.6 | 91% | 23 | 0.64 s |
| **1/16** | 8.1 | 98% | 43 | 0.50 s |
| 1/32 | 14.6 | 100% | 77 | 0.62 s |

I had guessed that oldest-first would leave the garbage in the oldest files, and so cost little. It does not: the large groups' turnover is spread over all files, among
small groups' texts that stay. 1/8 writes less, but can evict while a quarter of the cache is garbage, and a text is worth more than a write. A full cache is a state for
the operator to leave, and `texts_evicted_total` says so. If it proves common, give moved records files of their own, as log-structured file systems do.

A reader can find that a body has moved since it looked it up. At first it tried once more, and on a busy machine the test of moves missed one body of 100. It now follows for as long as the place changes.
That test had a fault too: it compacted until another thread was done, on a simulated disk that keeps removed files, and twenty copies used up the machine's memory. Its work is now fixed.

## Still open

- A start reads every file, so it takes longer as the cache grows. An index at the end of each full file would end that.
- Records of earlier releases have no label, and count as one group for each shard. Their evictions name no owner, so a whole sweep counts them as holes, and copies back any that a fellow still has.
- A file keeps its first label when a revision pins it again. If it is then evicted, the same holds until a newer file of its owner's is.
- With less than 8 MiB free, nothing can be moved, so a file goes whole. That counts as a loss, and is mended from the other replicas.

## No block is freed before it is overwritten

These were one kind of bug: the cache removed or cut a file although overwriting it had failed, and so put its texts out of every retraction's reach.

- **Bad sectors.** With 70 in a row, five of six files stayed whole on the raw disk after their retraction. The [fix that keeps a file's readable part](bugs/failed-sync-destroys-uploads.md)
  had in part caused it. The end was zeroed in pieces that did not begin at a page. To write part of a page the kernel must read it, so the first piece failed, and the rest were
  skipped. Pieces are now whole pages, a failed one is tried page by page, and the sync always follows. The story leaves 0% of all six.
- **Any other failure.** The file now keeps its name, is tried again every few seconds, and is named by `cluster status`. Stopping the node was the other option, but erases no more.
  An end that cannot be overwritten is not cut off either. A start would find records in it, so the next erasure on that shelf gives up the whole file.
- **No room** is the exception. Such a write cannot have been aimed at a block that holds a text, and keeping the file would keep a full disk full.
- **A copy-on-write file system** is known by its number from `statfs`. Only the table and the message are tested; no such file system was mounted.
