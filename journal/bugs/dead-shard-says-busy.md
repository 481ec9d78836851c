# A shard with no majority called itself busy

- **Found by** a model, when an older story could no longer set itself up. 0.3.0 passes that story.
- **How it showed.** With two of a shard's three replicas dead, and the survivor's room for undecided texts full, a revision was answered with `busy` instead of `no_majority`.
- **Cause.** The node counted the replicas' answers one at a time, and gave its reason as soon as a majority was out of reach. Its own refusal and the first dead replica were enough for that, so it never counted the second.
- **Fix.** It counts all the answers that it has before it gives a reason. It waits for no more than before.
- **Test.** `a_node_with_no_room_for_a_revision_still_says_that_its_shard_has_no_majority`, which fails without the fix.
