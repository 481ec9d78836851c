# A load balancer was left with no node while most groups could be served

**Found by** a model testing the fixes to links, in `balancer-drops-all-nodes`. With two of five nodes dead, 8 of 12 groups saved edits, and no node answered 200 on `/ready`.

**The cause:** the manual had a balancer go by `/ready`, which answers another question: whether the next node may be restarted. One shard without a majority makes that false on every node.

**The fix:** a balancer goes by `/serving`. A node that knows any shard's leader stands back only for one that it hears and that serves more, so the best always stays.

**What was ruled out:** to answer 200 on `/ready` while no node is better off. A rolling restart would then go on to the next node while a shard is still without its majority.
An earlier fix did that for full disks alone, and told the operator to fall back on `/health`, which many balancers cannot do.

**Tests:** `a_load_balancer_keeps_the_nodes_that_serve_the_other_shards` and `a_load_balancer_is_turned_away_from_a_node_that_serves_less_than_another`. The checker's balancer goes by it too.

**The cost:** the operator must point the balancer at the new path. A probe of a node that is not ready makes one request to each other node.
