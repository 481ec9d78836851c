# After an upgrade, a dead node held up a drain

- **Found by:** a model testing the fix of moves (`dead-lender-blocks-drain`).
- **How it showed:** A cluster of an earlier release was upgraded with one node dead. `drain` of a sound node did not end until the dead one was removed.
- **Cause:** Earlier releases left no mark that a cache was filled, so the dead node stayed as a lender. A shard with any lender began no other move. The fix of
  `lender-dropped` for nodes that are away caused this.
- **Fix:** A lender that has been away for `--replace-after` holds up no move. It stays a lender through them, so its cache is still copied if it returns.
- **Test:** `catalog::tests::moves::a_dead_lender_holds_up_no_other_move_and_stays_through_it`.
- **Cost:** The cluster is still not at rest until that node returns or is removed.
- **Not chosen:** Marking converted folders as filled. Earlier releases gave a rebuilt replica few bodies, so the dead node may really have the only ones.
