# Backups, recovery and the operator's orders

## The problem

The only backup was a copy of every stopped node's folder. It needed an outage, held bodies that were later retracted, and looked to the
nodes like moved folders, so they resumed in the old epoch unless the operator remembered a second step. Forgetting it gives one number to
two edits.

## What a backup is

We built only the last row. The others were ruled out on paper. [A backup that follows the cluster](following-backup.md) came later.

| Option | Against it |
|---|---|
| Copy each node's files | One copy for each replica, tied to the old nodes' identities, and nothing marks a restore. |
| Export each group's signed log, and replay it | Rejections are not in the log, and a verdict is for good. A restore would cost a whole replay. |
| **One snapshot of each shard, then the catalog** | It is tied to the storage format. |

Snapshots already hold no body, carry checksums, and are read while writes go on. A restore is the import that a lagging replica does.

A snapshot is of the last checkpoint, which can be four seconds old. A purge or a retraction just before a backup is what an operator most
expects it to hold, so each source first confirms its shard with a majority and waits until that much is flushed. All shards wait at once;
one after another, 64 busy ones could take four minutes. The catalog is read last, since a snapshot with a group that the catalog lacks would
let that group be founded again in another shard.

Our first version asked each replica once. Under a trial that killed a node every two seconds, it used up a shard's three and failed. It now
goes round them for 20 seconds, and begins a shard again if its source dies.

The trial was 323,209 entries in 12 groups on five nodes, which made 66.7 MB. `hearth audit` gave the same roots for every group on the old
cluster, on a restore to four nodes with the first then killed, and on a restore to one node from a backup whose source had died halfway.

## A restore founds a new cluster

The first thought was to load a backup into a running, empty cluster. That needs a way to replace state under Raft, and the empty cluster
would answer for the host's key in epoch 1 meanwhile. Instead the restore is offline, into the first node's folder. That node founds each shard
with a log that begins at the snapshot's index, and the others cannot tell this from a compacted log.

- The epoch is in the same command as the founding. No node ever knows a group in the old epoch.
- The new cluster has a new authority, so an old node that comes back cannot link to it.
- The epoch is the clock's seconds, taken at the founding. Counting on from the backup would repeat a number if it were restored twice.

The price is that the first node needs room for the whole backup, and sends all of it. At a size where that hurts, each shard should be
founded by a node of its own placement.

## Recovery keeps the cluster

Making a backup from a survivor's folder would have given one path for both. It would drop what only the survivor's write-ahead log holds, and
could not take each shard from its most advanced survivor. So `recover` uses the resumption that was already there for copied disks.

Two faults showed only when this was followed through:

- The operator's word stayed on the node that was asked. With three nodes that one is in every shard. With six, a shard elsewhere never
  resumes. It now goes to every node.
- The client library reloaded a view in a new epoch, but `hearth follow` ended with an error while it did. Had it gone on, it would have skipped
  each number that it had printed before. It now prints that the log was rewound.

## Orders live in the catalog

A suspension or a purge could be an entry in the group's log. Readers and relays would then act on it at once, but the operator would become
an author in every group, and a replay would depend on them. Availability is already outside the replayed state, so both are in the catalog,
which every node has. The cost is that a frame in memory keeps a purged body for up to 30 seconds.

A suspended edit gets `retry`, not a rejection: a verdict is for good, and a suspension is not. The log stays readable, or retractions would
not reach readers.

Catalog changes are asked for again until they show, which suits only changes that nothing undoes. A repeated "suspend" could land after a
"resume", so each order carries the next number. The catalog alone proved not to be enough: see [Orders that last](lasting-orders.md).

## The admin token

Client certificates would have reused the nodes' mutual TLS, but every probe and scraper would need one. A bearer token works with all of them.
Status is free on loopback, where it holds nothing secret, but only under a loopback name, since a web page can point a name of its own there.

## Not built: replacing the host's key

An entry that names a new key is the small part. Personal servers pin one key for a host, passes and relays' grants are made with it, and a
reader that starts at the head never sees the entry. It takes a chain of successions in the greeting. And a succession signed by the old key is
no use once that has leaked, which is the reason to replace it: groups would have to name an offline root key, with the nodes holding a grant.
