# A client stays on a node that cannot serve some of its groups

**Found by** models testing for hangs, in `one-broken-link`, `balancer-keeps-cut-off-node` and `relay-keeps-cut-off-node`. Views stayed stale and retractions
pending for as long as the fault lasted, with a majority in reach.

**The cause:** the client had one clock for progress, which any frame of any group reset. With one address it never dialled again, and a relay kept each client's
connection, and its own, on the node that it had first reached.

**The fix:** the server says `#unserved` of a group that it is asked about and cannot serve (`read/stranded.rs` has the rule). The client then tries one other address, or the same,
on a back-off of its own that other groups' progress does not reset. A relay ranks that upstream last, dials its address again, passes the word to the client that wrote, and says it itself
when no upstream is left.

**Why not a clock for each group in the client:** it cannot tell a broken link from a slow shard, and that guess is what made the storm of dials. The node can, by asking its peers who leads.

**Tests:** `server/links.rs`, `progress_in_one_group_does_not_excuse_a_server_that_cannot_serve_another`, `a_group_that_no_server_can_serve_costs_few_dials_and_stops_no_other`, and `checker/run.sh lasting`.

**The cost:** while most replicas of a shard are dead, the clients that use it move about once a minute, after a few quicker tries, though no node can help them.

**A wrong guess:** the first version gave no word in answer to `#catchUp`. A relay behind a balancer then kept that one link on the bad node, and a reader who was one entry behind stayed stale.
The stories passed; the outside checker's new `disk` fault found it.

**What a second tester found in the fix.** Across a split, where each side serves what the other cannot, the growing pause kept a retraction waiting for a minute (`split-moves-served-client`). A return to a server
that made no excuse for the group now [waits 10 seconds at most](broken-link-ping-pong.md), so such clients move that often while the split lasts. And the tries for a dead group broke every upload that took longer than the pause
(`dead-group-restarts-upload`). A try now waits for the upload under way. The tests are `each_side_of_a_split_has_its_turn_every_few_seconds` and `a_group_that_no_server_can_serve_does_not_break_a_long_upload`.

**Does a sound node say `#unserved`?** A review found that no test would notice: the tests' client passes over the word, and `a_node_calls_a_group_unserved_only_while_it_is_cut_off` took one good answer as enough.
With every such word noted, it came in 9 of the server's 213 tests, and each of those stops or cuts off nodes. So no bug was found. That test now asks 50 times about each group, before the cut and after it,
and fails at the first such word while the node has had a leader throughout. It cannot forbid the word outright, since a crowded machine can cost a node its leader for a second, and the word is then true.
