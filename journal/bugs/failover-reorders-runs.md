# A rolling restart swapped one connection's runs

**Found by** a model testing the record of requests, in `failover-reorders-runs`. A later run got the lower number, and its sender saw no retry.

**The cause:** a gate sends batches to a leader without waiting. When the lead moved, or one batch was refused or lost, later ones were taken
before it was sent again.

**The fix:** each proposal names the gate's unanswered one before it for that shard, and a leader takes it only straight after that one. Sending
everything again whenever the route changes would not do: a leader can refuse one batch, take the next and die, and the gate never hears which.

**Tests:** `runs_keep_the_order_sent_through_a_rolling_restart` in `hearth-server/tests/server/cluster.rs`, which failed 4 times of 4 without the fix, and
the test in `hearth-server/src/node/proposal.rs`.

**It costs** two fields in each proposal, in version 3 of the links, and batches that are sent twice around a change of leader.
