# `cluster seals` could say nothing just after a restore

**Found by** `sealed::the_operator_ends_all_seals_…`, which failed once on a busy machine: the seal that had just been ended was not listed.

**Cause,** from reading, since the test had not kept the command's output. Each node answered for the shards that it led at that instant. A shard that was being
handed over had no answer, and a new leader answered before it had applied its predecessor's entries.

**Fix.** A leader confirms a shard before it answers for it, and the node that was asked tries for three seconds more while a shard has no answer.

**Test.** None forces the hand-over. **Cost.** The command takes three seconds longer to name a shard that has no leader.
