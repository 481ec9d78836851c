# A leader with no catalog saved a post in a group that was due to be sealed

- **Found by** a model reading the code.
- **How it showed.** After a recovery, a node came back on an empty disk, cut off from the catalog's leader. It caught up with a shard, led it, and saved a post with no seal before it.
- **Cause.** A command's epoch came from the leader's own catalog, which said 0.
- **Fix.** A proposal names its sender's epoch, and the leader takes the later of the two. A client that knows of a new epoch is put off by any node that does not.
- **Test.** `a_leader_that_has_no_catalog_seals_a_group_in_a_new_epoch_all_the_same`.
- **Cost.** A few bytes in each proposal.
