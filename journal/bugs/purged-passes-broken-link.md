# A purged text was served across a broken link

**Found by** a model checking a record of requests, in `purged-passes-broken-link`. For up to 5 s after `cluster purge` had succeeded, the far node gave the text in fresh replies.

**The cause:** an order went only over direct links. The far node could not reach the catalog's leader either, so it learned of the order only when it next compared books.

**The fix:** before the command succeeds, the nodes that obeyed pass the order on to those that did not.

**Test:** `an_order_is_obeyed_across_a_broken_link_before_it_succeeds`. Its first version failed with the fix too: it gave the order on the thread that also ran the test's proxies.

The first fix asked only four go-betweens. A model that tested it found that with seven nodes these can all be on the wrong side (`purge-misses-far-site`), which
`an_order_is_obeyed_by_a_node_that_only_the_last_of_the_others_reaches` shows.

**The cost:** one more round of messages while any node is away, which takes at most 2 s.

**Still so:** a node that none of those can reach is bound by a [lease](late-node-admits-revoked.md). At the end of the link that lacks the catalog's leader, the command fails and must be given to another node.
