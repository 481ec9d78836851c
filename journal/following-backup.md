# A backup that follows the cluster

## The problem

A backup was one whole copy, so it was taken nightly, and a restore lost a day. Members send their edits again, but only those who return do,
and the more is lost the more depends on that.

## Three ways

[`experiments/backup/ways.rs`](experiments/backup/ways.rs) runs each on one shard in memory: 1.2 million edits in 50 groups, with a checkpoint after
every 8,000. Each cell has the figure for runs of one edit, and then of sixteen. The shard grew to 292 and 171 MB. Times are from one run of a
development build on a busy machine, and show only proportions. The node's own work on those edits took 11.7 and 6.3 s.

| Way | Sent, MB | Most at once, MB | Reading on the node, s | Work for the backup, s |
|---|---|---|---|---|
| A whole snapshot at each checkpoint | 23,025; 14,694 | 292; 183 | 4.1; 2.8 | 40; 23 |
| Send the commands, and apply them again | 548; 228 | 8; 8 | not built | 11.8; 6.3 |
| **Mirror the shard's files** | 876; 608 | 45; 57 | 0.21; 0.17 | 1.2; 0.9 |

The first grows with the square of the data. The second sends least, and could be under a second behind. But its one machine does the work
of one replica of every shard, so it cannot keep up with a cluster that has grown. It also needs the mirror's code anyway, for its first copy and
whenever the log was compacted past it, and it must run the same version of the rules as the nodes.

We chose the mirror. It has one path for the first copy, for catching up and for a new epoch, and the write-ahead log's compaction cannot
touch it. A checkpoint holds only what is committed. The price is a lag of one checkpoint, and 1.6 to 2.7 times the bytes, since a layer is
fetched again each time that it is merged. We had guessed five times. A merge of a very large shard's oldest layer will show as a step in the lag.
The backup could do such merges itself; that is not built.

## Whole at every moment

A replica's import keeps parts of a broken transfer, but cuts and removes what the new snapshot does not list. A backup may not, so a mirror
never changes a byte that the last index names. A test cuts the power at every step of a transfer, towards the same history grown, the same cut
short, and two others, and restores the old copy each time.

Shards are copied apart, so a large one holds up no other. A copy enters the index only after the next look at the catalog, which then knows
all its groups. A new epoch enters it all at once, since a group that was lost may be founded again in another shard.

## The lag

"Time since the last copy" would call an idle shard old, and a stuck replica's fresh. Instead a majority confirms each shard's committed index
twice a second, and the backup is as recent as the last such answer that its copy has reached. The nodes publish the figure and count it on,
because a metric in the backup's own process would vanish just when it mattered.

## On a cluster

Three nodes on one machine had 64 shards and 24 groups, with about 100 edits a second.

| | |
|---|---|
| The metric, sampled 200 times | median 5.2 s, at most 5.6 s |
| The three idle nodes' CPU together | 4.4% of a core, and 5.8% with a backup |
| The folder, against a backup taken once | 1,235,468 and 1,243,160 bytes |

Two nodes then joined and one was drained, while a node or the backup was killed every few seconds. After each of 24 kills we restored the
folder and compared every group with the acknowledged edits. In two such trials, nothing was missing that the backup claimed to have. In the
second we also took the age of the oldest missing edit, which was 4 to 11 s. The claim was more modest, up to 27 s, since a backup that is
killed forgets the answers that it was waiting to reach.

## Another history

A host came back from an old disk image in the same epoch. The backup logged that it would keep what it had, since the shard's index was below
its own. Twenty posts later the index was above it, and the backup took the other log and deleted five saved posts. An index orders checkpoints
only within one history. A copy now replaces the last only if its log begins with all of the last one's, by checksum, and a catalog only if it
has all the old one's groups. Idle shards are compared every 30 s and after any lost node, because two histories can stop at the same index.

| When the histories differ | Verdict |
|---|---|
| Stop only that shard | Not built. The other shards would go on with a catalog that lacks the lost groups, or has them elsewhere. |
| Set the old backup aside, and follow the new history | Chosen for a new epoch, where the operator has accepted a loss. The files are hard links, so only what differs takes room. |
| Stop everything | Chosen within an epoch. Nobody has accepted anything, and a restore of the folder must bring the posts back. The lag grows, which is the alarm. |

## What is on the disk

With its folder emptied, the backup went on reporting a lag of seconds: it believed its memory. Reading everything before each report is too
slow, and the scrub came every six hours. Each look now compares every file's inode, size and time of change with those noted when it was
written. A file that differs is read again, and no lag is reported until the index names only sound files. At a start, a file counts as changed
if it is newer than the index. Reports carry a name, so that a backup can withdraw its own figure without hiding another's.

One gap is left. A write by something else to a log, between the look that orders a job and that job's end, waits for the scrub.

## A new token under systemd

`LoadCredential` gives the process a copy, so reading the file again found nothing new. Letting the unit's user read the original would break
with each `install -m 600`, and a path unit needs two more units. The command instead exits when a token in `$CREDENTIALS_DIRECTORY` is
refused, and `Restart=` makes a new copy. It waits 5 s first, to stay under the default limit of five starts in ten seconds.

## What failed

The first version stopped for good at the first order. It locked its folder, and the code that adds to a book of orders locked it again.
