# What is left at the nodes, and why

These are items of [the journal's list](faults-in-0.3.0/from-the-journal.md) for which we found no fix that does not break another promise. Each rests on reading the code, and none was tried on real processes again.

## A full cache drops the last copy of a text (L2)

A disk is finite, and members can post without end. So a full host must either refuse a new text or drop an old one.

| Rule | What it gives up |
|---|---|
| Refuse every new text | Any member of an open group can stop all posts on the host, until the operator has purged what they sent. |
| Refuse only those who are over their share | A newcomer's first text still needs room, which only an eviction frees. Room that is kept back for newcomers puts that off, and since identities are free, a flood can take it. |
| Have the replicas evict different texts | It holds up to three times as much before the last copy goes. But most texts then have one copy, so one dead disk loses a third of them, and a majority's answer no longer shows that a text is missing. |
| Evict the oldest of those who use most (today) | Those posts are blank while their authors are away, and for good if they never return. |

The logs must also grow for a retraction to be saved, and they take their room from the caches. So even under the first rule the host must in the end evict, or refuse retractions.
The author's personal server holds the original, and the host's copy is the one that can be fetched again. We kept today's rule. The second would spare a flood's own posts, and is a choice of policy that the tests of eviction now forbid.

## Images give numbers twice (L5)

Take the images of every replica at one moment. In one past the power failed at that moment. In the other the nodes went on, saved more, and were put back.
Every byte that any node can read is the same in both, and both show a reboot. Clocks do not tell them apart, since an outage can be as long as an image is old. So a node must do the same in both.

| It can | Then |
|---|---|
| Wait for the operator | Every power cut of a whole cluster, or of a host with one node, stops all writes until somebody comes. The manual promises that it goes on by itself. |
| Wait for clients' proofs | Only a client that saw a later entry knows, and it may be offline for any time. |
| Begin a new epoch after each such start | No number is given twice within an epoch. But every power cut would seal every group until its moderators are back. |
| Go on, and halt at the first proof (today) | Numbers are given twice until that client returns. |

An image from before the cluster grew is the same case with one replica, and an image with its memory is the same with a pause for the power cut.
Only a counter outside the machines could tell, such as a TPM's that is not part of the image. Hearth has no such dependency.

## A damaged only copy stops its node (C7)

A damaged state stops only its shard, and a block that is bad on every node only its group. What still stops the node is a bad item of the write-ahead log that an only copy has yet to apply, and no longer has in memory.
That item may be a saved edit, so the shard can neither skip it nor go on. Its segment could then never be removed, and the next start would set the whole log aside, with all that the other shards had saved meanwhile.
To stop only the shard, the log would need a way to copy one shard's items forward around a hole. We did not build that. Stopping loses nothing.

## Nodes that are low on disk (C8)

- A node that regains under 64 MiB beyond its reserve can fill up again with the texts of the entries that it catches up on. It could only go on by evicting saved texts, or by vouching for texts that it does not keep. It is short of room, and says so.
- With four nodes and three replicas, draining a sound node while another is low on disk leaves two nodes with room. The drain could only end by dropping to two replicas.

## One replica can lose a file (L13)

An outage of the whole disk is waited out. A file that cannot be read for over two seconds, while new files can be, loses the pages that fail. A file whose erasures cannot be synced is copied as far as it can be read, and given up.
What cannot be read cannot be indexed, so a retraction could not find it. To keep it would keep retracted texts for as long as the fault lasts, and after it. Other replicas and the authors have these texts.

## Files that an uncached revision has replaced (S14)

The list of the files that such a revision pins is stored at once, and the verdict does not wait for that. If every replica that saw the text crashes within those syncs, the old files stay on disk until the post is retracted or revised again. No reader is given them.
The verdict could wait, but an edit is saved by its commit, so a crash just after that would leave the same. The list would have to be synced before the proposal, as a cached text is. That puts a hash of each file of an uncached post on the disks even if the revision is rejected.
