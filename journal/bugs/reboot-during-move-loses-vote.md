# A node that rebooted during a move had no vote until that ended

- **Found by** a model testing the core (`reboot-during-move-loses-vote`) and one testing the operator's tools (`reboot-during-move-gets-no-vote`).
- **How it showed.** While a shard moved to a slow or absent node, a voter rebooted and caught up. It stayed without a vote, so stopping one more node stopped writes.
- **Cause.** The leader made one swap for the whole placement, and none until every node of that was ready.
- **Fix.** While that swap cannot be made, the leader swaps in the new identities of the present voters, even of one that is leaving.
- **Test.** `a_voter_that_reboots_during_a_move_gets_its_vote_back_before_that_ends`.
- **Cost.** A leaving node that has lost its disk is filled again while the move lasts.
