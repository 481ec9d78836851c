# Growing a host stopped its revisions

- **Found by:** a model testing the nodes.
- **How it showed:** One node grew to three over thin lines. Posts were saved at once, but a revision waited for most of a minute, until a new node had the whole shard.
- **Cause:** A revision's text needed a majority of the nodes that the catalog named, which are three from the start of a move. Uploads of files counted in the same way.
- **Fix:** Majorities are counted by the shard's voters: for texts, for uploads, and where a node judges whether a majority is out of its reach. A node with no current replica tries the catalog's nodes first, and then asks the leader who votes.
- **A gap in that fix,** found by a model reading it: uploads took the majority's size from the voters, but still counted copies on any replica. So one new replica's copy alone could do. Only voters' copies count now. No test makes that case, which needs a replica that answers and does not yet vote.
- **Tests:** `a_revision_is_saved_while_new_replicas_are_copying` and `so_is_one_that_comes_through_a_new_replica`.
- **Cost:** One more round trip for a revision that comes through such a node during a move.
