# A node that was low on disk kept retracted texts and files

- **Found by** a model testing the core under faults.
- **How it showed.** One follower had 200 MiB free, and ran. A retracted post's text and file were still in its cache after 90 s, though it gave them to nobody.
- **Cause.** Such a node takes no commands, and a body was erased only when its retraction was applied.
- **Fix.** A replica that applies nothing, and has not been confirmed for 10 s, asks another which posts have been retracted, hidden or revised since its own heads. The other judges them by a confirmed state,
  and the replica erases just those bodies (`bodies/sift/stalled.rs`). That needs no room. In the story they were gone after 12 s. On a disk with no byte free, a retracted, a hidden and a revised text went, and another stayed.
- **Test.** `dropping::a_node_that_is_low_on_disk_erases_what_is_retracted_and_nothing_else`, which needs the right to mount, and fails without the fix.
- **Cost.** While a replica stands still, a peer confirms each of its shards every 2 s and reads their new entries. Nodes have one new request, which 8ead677 ignores. Edits do not pass this way.
- **Not chosen.** Giving up the cache, which may be the only one with some text. Taking retractions out of the disk's reserve, since the log cannot skip the commands between them.
- **Left.** A replica that is far behind but still applies commands erases only when it reaches the retraction.
