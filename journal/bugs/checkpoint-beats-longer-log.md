# In a recovery, state with no log beat a longer log

- **Found by** the model that wrote [the recovery](recover-picks-stale-log.md), which left it open.
- **How it showed.** In the simulator, one survivor had only its checkpoint. Another had a log with that checkpoint and a later saved command, but had not heard that either was committed. The shard went on from the checkpoint.
- **Cause.** State with no log had no term, so no log could be shown to hold it.
- **Fix.** The checkpoint's term goes into the inventory. A log that has an item of that term at that index, and goes on past it, prevails.
- **Test.** `a_log_that_goes_past_a_checkpoint_prevails_though_it_knows_less_to_be_committed`.
- **Left.** Such a log does not prevail if it has lost its own state, or if the checkpoint was stored without its term.
