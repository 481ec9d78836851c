# Open: a starved node can run out of descriptors

- **Found by:** a model running the stories on a machine with a load of over 200.
- **How it showed:** In one of three runs of `restarts-use-up-descriptors` on that build, the node died twice of too many open files.
- **Cause:** Inferred, not seen in the failed run: each restart adds a layer to each of 64 shards, merges wait for an idle worker until a shard has 32, and each layer is
  an open file. A run that passed had 229.
- **Fix:** None yet. The 32 could follow from the limit on open files.
- **Test:** `restarts-use-up-descriptors`, among the known issues.
