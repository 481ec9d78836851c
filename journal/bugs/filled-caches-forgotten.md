# A dead node's drain never ended

**Found by** `inheriting::a_dead_node_is_not_waited_for_*`, which failed by chance under load.

- **How it showed.** One node was dead, and the two others were drained to new nodes. The drain of the dead one then waited for ever.
- **Cause.** A replica that cannot ask a dead peer never pays its debt. It counts as filled if it has copied from a filled cache, but that was kept with the arrears, which
  each new copying drops. A change of lenders has all replicas copy again at once. If each asked the others meanwhile, none was filled, and none could become so.
  The dead node then seemed to have the only cache. This was found by reading, and no trace of a hung run was taken.
- **Fix.** The shard's account keeps the fact, until the cache is discarded or a copying lacks room.
- **Test.** The same one. With 24 copies on one core, 10 hung before the fix and none after. No test forces the race.
- **Cost.** None.

## After a restart

The fact was at first kept only in memory, which a model reviewing the fix pointed out. If all the new replicas restarted after the last filled lender had gone, the drain of the dead node again waited for ever.
It is now a file, `bodies/handed-on-N`, which is made after the bodies are synced and removed before they are discarded. The test is `inheriting::a_dead_node_is_not_waited_for_though_*`, which hung without it.
The cost is one sync of a folder for each copying that a replica could not be asked for.
