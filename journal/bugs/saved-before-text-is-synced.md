# A post was called saved before any disk had its text

- **Found by:** a model reading the project's own records, and runs with power cuts.
- **How it showed:** After a power cut with their owners away, 8 of 6,844 saved texts were on no node. Both checkers excused that.
- **Cause:** `saved` waited only until the text was in the replicas' memory, and after 20 s one replica was enough. The sync came up to two seconds later.
  A personal server also showed `saved` on a receipt, a look-up or an entry, none of which says anything of the text.
- **Fix:** The node that took a run has the shard's voters sync its texts, and answers when a majority has. Otherwise it answers a retry with `text`, for those edits only.
  A receipt says `kept` on the same grounds. A personal server marks each cacheable text as it stores it, and shows the edit as pending until a `#paid`, `keepTexts` or such a receipt removes the mark.
  So a way of learning a verdict that nobody thought of fails closed. The checkers no longer excuse a crash, and the outside one no longer excuses evictions.
- **Tests:** `a_saved_text_outlasts_a_power_cut_right_after_its_verdict`, `a_post_that_a_carrier_delivered_bare_is_pending_on_every_device_until_the_host_has_its_text`,
  and the two that begin `a_text_that_only_one_replica_can_write`.
- **Under load:** `workloads/power-cuts.toml` cuts every node's power five times, while owners leave with their verdicts. With seed 12, 229 of 6,622 saved texts were on no node at c8319911.
  With the fix, seeds 12 and 13 had all their 6,625 and 6,587 texts on every replica, and lost no entry. Nothing was excused.
- **Cost:** A post waits for one more trip between the nodes and one more sync. A shard whose texts can be written on only a minority saves no cacheable post.
  An offline author whose carrier dropped the text sees `pending` until they reach the host.
- **What lost:** Holding the entry back until its text is synced would have saved the trip, but one slow text would then hold up its whole shard's log.
  Refusing `saved` to a run that comes with no text would break carriers and uncached posts, which the host cannot tell apart.
  A majority of the placement would stop all posts while a shard moves to new nodes, so the leader names its voters.

`hearth-load run workloads/hot-group.toml --seed 11`, alternately with the commit before, on a quiet machine of 32 cores with two for each node. Times are in ms.
Other tenants took CPU time in the first two runs before and the first one after, so the tails show no gain.

| | Before (ce56d5ac) | After (7ceadd13) |
|---|---|---|
| Saved, p50 | 6.79, 6.40, 6.12 | 9.50, 7.78, 8.12 |
| Saved, p99 | 18.67, 17.18, 13.99 | 28.88, 15.26, 15.80 |
| Visible, p50 | 11.69, 11.19, 10.89 | 12.49, 11.18, 11.18 |
| Visible, p99 | 28.18, 23.36, 18.86 | 30.93, 20.61, 19.42 |
| The nodes' CPU, s | 141.2, 136.6, 133.2 | 154.4, 152.3, 156.4 |
