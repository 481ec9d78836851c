# A node that was low on disk cached a retracted text again, and kept it

- **Found by** a model testing [the fix that has such a node erase it](full-node-keeps-retracted-text.md).
- **How it showed.** A follower with 200 MiB free erased a retracted text. A late copy of the post's run then came, and the text was in that node's cache 45 s later.
- **Cause.** The node judges a late body by its own state, in which the post still stands. It had read past the retraction in its peer's log, and did not read that again.
- **Fix.** Once it has cached a late record or part, it goes through that shard's newer entries again, and so erases it in the next round. Rounds are 2 s apart.
- **Test.** `dropping::a_node_that_is_low_on_disk_does_not_keep_a_late_copy_of_a_retracted_text`, which needs the right to mount.
- **Cost.** After such a body, a peer reads all that the stalled replica lacks of that shard again. Every node takes one more short lock for each body that it caches late.
- **Not chosen.** Letting nothing in while the replica stands still, since it would then refuse texts that stand.
