# Retracted text showed again after a recovery

- **Found by:** a model testing the operator's tools.
- **How it showed:** A surviving cache served a post whose acknowledged retraction was lost.
- **Cause:** The cache trusted that every retraction would reach it.
- **Fix:** The cache names its epoch, and is emptied at the next.
- **Test:** `a_recovery_erases_the_texts_of_just_the_shards_that_lost_their_majority`.
- **Cost:** After a recovery, every text must come from its owner again. [A later fix](recover-erases-sound-shards.md) spares the shards that lost nothing.
- **More:** [door](../door.md) has the options that lost, and the wrong guesses.
