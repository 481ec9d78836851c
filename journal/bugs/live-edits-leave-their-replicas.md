# In an overload, relays sent live edits to nodes that held no replica

- **Found by** `overload/lost-zones`, on nine nodes of one core that were full from the storm's first second, and lost over a quarter of their time to the machine's host at first.
- **How it showed.** A killed zone cost the slowest edit 7 s. When it *returned*, the hot group's median went from 0.3 s to 8 s, and some edits took 81 s. Forty readers saw a retraction late.
  Clients were told `no_majority` 44,000 times, mostly in seconds in which no proposal was given up. The hot group's edits swung from one node to another, often one that did not hold it.
- **Cause,** from those counts and from reading. It was not traced.
  1. A relay passed over any node that had failed in the last ten seconds, and a late probe counts as that. With every node late, it took the one whose fault was oldest. Among nine nodes, that is seldom a replica.
  2. A writer's proofs go ahead of its runs to each new node. One with no replica has reached none of them, so it held that writer's edits until the leader had judged each, in one line with 140,000 others.
  3. After 20 s it answered `no_majority`, which is another fault, and so moved the writers again.

  Three nodes all hold every group, so no earlier run could show it.
- **Fix.** Live edits go to the leader, or else to another replica that is fit, and only then elsewhere. A node with no replica first asks the leader whether it has reached the proof, which needs no line. If so the writes go on,
  as they always have on a replica, and the proof is judged among those that nobody waits for.
- **Test.** `live_edits_go_to_a_replica_that_has_lately_failed_sooner_than_to_a_node_with_none` never ends without the first fix. The second has no test of its own. Those that a write cannot pass a proof of a loss still pass.
- **Other causes.** [Late probes](late-probes-move-feeds.md) fed the same collapse, and those nodes may simply be too small for it.

## The second run at full size

With those fixes (`4d840d05`) and the same seed, the slowest live edit took 32 s, from 82, and the storm drained in 91 s, from 114. Every edit got its verdict. **But 19 retractions were still not hidden within 30 s, and the slowest took 40.**
This was another machine, whose host stole 25 to 37% from the nodes until second 48, and the load tool lagged throughout. We later found that [live edits waited in the relays](live-edits-wait-in-a-relays-line.md), and that [relays caught up too slowly](relay-behind-never-catches-up.md).
