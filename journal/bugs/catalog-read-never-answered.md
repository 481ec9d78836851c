# A read of the catalog was never answered, and shards stayed on the move

- **Found by** the random test of recovery on real processes, once with seed 338 and then in 4 of 21 runs of seed 1.
- **How it showed.** A disk from before a recovery came back. Every node became ready, but the cluster had not settled a minute later.
- **Cause.** The catalog takes reads even while its copy is being set aside, and the replica that then took its place dropped them. Whoever had asked waited for ever. That
  can be the task that fills the node's caches, which moves wait for, or the one that offers a new signing key.
- **Fix.** Both places that replace a replica first refuse its reads.
- **Test.** The simulator's `recovery::every_read_of_a_catalog_that_is_being_set_aside_is_answered`.
- **Not proved.** The cause was found by reading, and the simulator reproduces the lost read. No stalled node was looked into, so that the two are one bug rests on the stalls having ended.
