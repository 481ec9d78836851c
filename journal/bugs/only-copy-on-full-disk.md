# `policy --replicas 1` could keep a shard only on a full or stalled disk

- **Found by** a model reading the code.
- **How it showed.** In the model of the balancer, such a node was given the only copy of some shards.
- **Cause.** Choosing which replicas to drop looked at duties and absence, and not at disks.
- **Fix.** A replica on such a disk goes before any sound one.
- **Test.** `with_fewer_replicas_no_only_copy_is_left_on_a_disk_that_is_full_or_stalled`.
- **Cost.** None.
