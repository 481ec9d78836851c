# The word to go on never named an empty node that the rebooted one did not know

- **Found by** `hearth-sim commands --seed 720081`, in [a check from outside](../checking-the-beat.md#what-was-found).
- **How it showed.** A shard's voters were a sound node, an emptied one and a rebooted one. It rightly waited for the operator, but `go-on` never ended the wait.
- **Cause.** Only a rebooted node said whom it waited for, by the voters in its own log. That log ended before the emptied node got its place, so it named the node that had left.
  The sound node had the most advanced log, and its survey needed the word for the emptied node, which nobody asked for.
- **Fix.** When `go-on` gathers the waits, every replica also names the empty nodes that hold up its own survey. What a word allows, and when it is void, has not changed.
- **Test.** `the_word_to_go_on_names_an_empty_node_that_the_rebooted_one_does_not_know` runs that seed. It still failed with only [the simulator's change](../changed-tests.md#two-stand-ins-of-the-simulator).
- **`cluster status`** named only the node that has left. It now adds the empty nodes that any replica knows of to the wait of each node that has rebooted in that shard, and the log points there.
  `a_rebooted_node_waits_for_an_empty_one_that_only_another_replica_knows_of` tests that sum. The whole case was not run on real processes.
