# Snapshots

## The problem

Three parties need a group's state without its history: a new reader, who trusts only the host's signature and wants 50 posts; a replica that
is empty or far behind, which needs everything; and the replicas together, which must notice if one has drifted. None of this may pause writes.

## One checkpoint for all three

A checkpoint is a command in the shard's log, so every replica freezes at the same place. Freezing takes the lists of what changed and shares
the pages; a page is copied only if it changes again before the flush has encoded it. The flush computes the roots. So the durable state is
always exactly a checkpoint, and there is no second copy of it to make, keep or throw away.

The price is that pages with proofs are up to about four seconds old, and the reader applies the entries since. It had to be able to do that anyway.

## The state's root

We built only the trie. The other rows are from the reading that came before it.

| Option | Proves one page | Proves "untouched" | Cost |
|---|---|---|---|
| The log's root alone | no | no | least |
| A lattice hash | no | no | small, but only a holder of everything can check it |
| A tree keyed by hash | yes | yes | each changed page dirties a path of its own |
| **A 16-way trie keyed by kind, channel and row** | yes | yes | pages that change together share their nodes |

Keys are ours, not an attacker's, and have 16 digits, so the trie needs no balancing. With single children collapsed, a small group has about
four nodes. Each link states its whole prefix, which costs 9 bytes and makes absence trivial to check: no link covers the path. One function
walks the tree for the server, which records the nodes that it reads, and for the reader, which is given them. The server therefore checks
every page against the root before it sends it, and a lost row can never be "proven" untouched.

Updating the trie was 3% of applying and flushing in the profile with the most small groups.

## Old pages

A timeline page is rebuilt from the log when it is opened. In a group of 3 million entries, with the files in the page cache and the machine's
load average over 100, a random page with its marks and proof took 0.2–0.3 ms at the median and 0.4–0.9 ms at p99. With 50 million entries,
at low priority, it took 0.65 ms and 39 ms; we did not separate waits for the CPU from waits for the disk. The limit is 150 ms.
In a quiet channel of a busy group a page can need 64 blocks, which we have not measured on a cold disk.

## Copying a shard

A snapshot is the shard's files as they are, in chunks with checksums. The other way was to send the log and replay it. That
cannot work alone, because rejections leave verdicts and no entries, and it would cost what admitting did: 6–11 µs for each entry in the same
runs, against 1.2–1.7 µs to copy (3 million entries, 401 MB in 3.6 s and 658 MB in 5.1 s, both ends on one thread; with rows in
`fjall`). Copying whole files takes 0.14 µs for each entry (2,414 MB in 2.2 s, on a faster machine).

The copy goes into a new space, and one rename switches to it. A crash at any step leaves the old state or the new, which a test checks at
every step. The sender verifies each block as it reads, so damage does not spread.

### Going on after a break

At first a snapshot was a walk over the sender's rows. Its place was lost with the sender's view of its tables, so a receiver that restarted
began again. Once rows were in files that never change (`storage.md`), the snapshot became those files, and the *receiver* names the position
that it wants next.

| What could be kept | Survives | |
|---|---|---|
| The sender's place, for longer | a short break | It pins old files, and dies with the sender. |
| The receiver's parts, by position in one snapshot | the receiver's restart | A live shard has a new checkpoint every 4 s, so the snapshot is gone. |
| **The receiver's parts, by file** | any restart, another sender, a later checkpoint | Chosen; the others were not built. |

It works because every replica writes the same log byte for byte, and the log is three quarters of the bytes. A layer is kept if the new list
has one of the same span and checksum. In a group of 50 million entries, a node that was killed ten seconds into its rebuild kept 4.4 of
9.3 GB, and took 0.4 s to check them.

Two traps. What the receiver holds may come from another history, after a new epoch, so each whole file is held against a running checksum.
And such a receiver asks for a position where no block starts, which the sender would take for damage of its own, and erase a sound copy. So
a bad block counts against the sender only where it knows that one begins.

## Drift

Each flush extends a digest with the changed groups' roots and new verdicts. It is a chain, so one comparison at any common checkpoint covers
all of history, and a replica that came by snapshot inherits it. It hashes what was decided, not how it is stored, apart from the compact
encoding of a verdict.

We first meant to have replicas announce digests and remember what they had heard. That is unsafe after a new epoch: the one survivor could
reach an index that a lost majority had announced, find itself outvoted by the dead, and erase the last copy. So a replica asks, and judges only
the answers that it has just had.
