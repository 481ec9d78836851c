# A starved node could run out of descriptors

- **Found by:** a model running the stories on a machine with a load of over 200.
- **How it showed:** In one of three runs of `restarts-use-up-descriptors` on that build, the node died twice of too many open files.
- **Cause:** Each checkpoint adds a layer, which is an open file, and merges waited for an idle worker until a shard had 32. With 64 shards that allows 2,048. The test shows
  this growth. That it was the cause of the failed run is inferred, and was not seen.
- **Fix:** While all shards together have more layers than a sixteenth of the limit on open files, a checkpoint is followed at once by its shard's merges.
- **Test:** `recovery::shards_that_are_never_idle_keep_their_layers_near_the_budget`, in `hearth-replica/tests/machine`.
- **Cost:** Under a low limit, checkpoints wait for merges. A shard still needs up to three layers for each fourfold of its size.
