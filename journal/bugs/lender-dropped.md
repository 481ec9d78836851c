# A move ended before the texts were copied, and posts during it were cached nowhere

- **Found by** a model checking a record of clients' requests (`lender-dropped`, `posts-during-move-lose-texts`, `moving-shard-caches-nothing`).
- **How it showed.** A host with one replica moved to a new machine. If the old node rebooted during the copying, or the new one was short of disk for a moment, `drain` ended
  and 84 of 2,000 texts were left. Texts that were posted through the new node while it caught up were on no disk afterwards.
- **Cause.** The balancer kept a lender only while the newcomer said that it was busy copying, and for 10 s of absence. Silence counted as done. Bodies were shipped to the
  placement and to nodes that the sender had shipped to before, but not to the lenders.
- **Fix.** Each node says which lenders it needs nothing more from. A lender that may have the only cache stays until a node of the placement has said so. Bodies go to the lenders too.
- **Tests.** `inheriting::a_lone_replica_that_is_away_during_the_copying_*`, `a_text_that_is_posted_during_a_move_*`, and `catalog::tests::moves::a_lender_with_the_only_cache_*`.
- **Cost.** `drain` waits for a lone replica that is away, or for room on the new node, for as long as that takes. `remove` of such a node waits for `--replace-after`.
- **Not chosen.** Keeping every lender until it is copied. With three replicas, each dead node would then have held up the moves.
