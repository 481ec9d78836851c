# Retracted text showed again after a recovery

- **Found by:** a model testing the operator's tools.
- **How it showed:** A surviving cache served a post whose acknowledged retraction was lost.
- **Cause:** The cache trusted that every retraction would reach it.
- **Fix:** The cache names its epoch, and is emptied at the next.
- **Test:** `a_new_epoch_empties_every_cache_also_of_a_node_that_was_away`.
- **Cost:** After a recovery, every text must come from its owner again.
- **More:** [door](../door.md) has the options that lost, and the wrong guesses.
