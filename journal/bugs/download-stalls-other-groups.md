# A slow call for one group held up a client's reads of all others

**Found by** a model checking a record of requests, in `download-stalls-other-groups` and `dead-group-stalls-others`. While a photo came slowly, or a group's replicas were frozen, reads of sound groups took 3 to 10 s, and some were stale.

**The cause:** a client may have 16 calls passed on to other nodes, and a read of the node's own took all 16 permits, so as to stand in line only once. So it waited for every call that was passed on.
And an upstream was ranked by its last fault alone, so a sound node that made excuses for a dead group came after the frozen ones.

**The fix:** a client's place in the line is a permit of its own. An upstream that answers goes before one that has failed to in the last 10 s.

**Tests:** `a_clients_reads_do_not_wait_for_its_calls_upstream` and `an_excuse_for_one_group_puts_no_upstream_behind_a_silent_one`.

**Still so:** 16 slow calls that are passed on make that client's 17th wait.
