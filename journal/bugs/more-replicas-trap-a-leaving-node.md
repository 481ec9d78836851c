# `remove` never ended after `policy --replicas 5`

- **Found by:** a model testing the operator's tools.
- **How it showed:** It was seen once, after a `drain`. A test of the balancer repeats it.
- **Cause:** A shard that could not yet let go of the leaving node took on two more. In a cluster of five, no node was then left to take the leaving one's place.
- **Fix:** A shard grows only once all of its nodes are staying.
- **Test:** `more_replicas_do_not_keep_a_node_that_is_leaving`.
