# A loss or a fork went unnoticed once much had happened since

**Found by** a model reading the project's records, where [proofs-of-loss](proofs-of-loss.md) and [fork-survives-restart](fork-survives-restart.md) admit it.

**The cause:** two limits on work answered "all is well" when they were reached. A client's root was taken as true if comparing it needed over 65,536 entries,
and `recover` used the same check to tell whether one history goes on from another. And a leader remembered only its last 256 terms.

**The fix:** a root is always compared. The log is read a few megabytes at a time, and a tree is kept for every 65,536 entries, so a node reads it once for all clients.
A replica remembers 16,384 terms.

**Tests:** `proofs::a_root_counts_however_much_of_the_log_it_takes_to_compare`, and the simulator's `a_fork_that_is_hundreds_of_terms_old_halts_the_shard`.

**Cost:** the first old proof after a start can make a node read most of a group's log, on one of the two threads that judge proofs. A shard's terms take up to about 100 KB.

## Older than any remembered term

The terms still have a bound, since each segment of the write-ahead log opens with a copy of them. Halting whenever the leader does not remember would stop a sound shard for a node that had merely been away.

So a replica that gets no answer first replays all that it had shown. It then holds the snapshot against the last entry of each of its groups. If one is missing or different, it keeps its state and halts the shard.
That costs two reads for each group, and only in this case. The test is `a_fork_that_is_older_than_any_remembered_term_halts_the_shard_and_a_long_absence_does_not`.
A node that the shard has left gets no snapshot, and sets its copy aside for the operator.
