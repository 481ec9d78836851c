# A node whose disk hung kept its shards for good

- **Found by** a model testing the fix of [move-that-cannot-arrive](move-that-cannot-arrive.md) (`stalled-node-is-never-replaced`).
- **How it showed.** Long past `--replace-after`, the shards of a stalled node had not moved. A second node then died, and four of ten groups stopped.
- **Cause.** The balancer counted only the time that a node was away.
- **Fix.** The catalog's leader also counts how long a node has been stalled. After the same wait, that node leaves each shard whose other voters are a sound majority.
- **Test.** `a_node_that_stays_stalled_is_replaced_as_a_dead_one_is`.
- **Cost.** The count begins again when the catalog changes its leader.
