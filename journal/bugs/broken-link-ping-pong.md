# A client went between the two ends of a broken link for ever

**Found by** a model checking a record of requests, in `broken-link-ping-pong` and `split-behind-balancer`, and by the story `one-broken-link`, which failed again. A third of the views stayed stale,
though a third node served every group.

**The cause:** the [fix for splits](one-broken-link.md) had a client return to a server that made no excuse for the group, and a return went before any other try. Each end of a broken link makes no excuse
for the other's groups, so the third node never had its turn. Behind a load balancer, one dial that reached the same side used the return up, and the next try came up to a minute later.

**The fix:** a try of the next address that is due goes first, and the return follows within 2 s. With only one address, a return is tried again for as long as that connection is remembered.

**Test:** `the_two_ends_of_a_broken_link_do_not_keep_a_client_from_the_third_node`. The earlier tests had both ends name the same group. Behind a load balancer, eight retractions of the story waited 6 to 21 s.
`each_side_of_a_split_has_its_turn_behind_a_load_balancer` covers that in virtual time, where 60 moves took 2 to 18 s, and fails if a return is tried only once.

**The cost:** across a split a return may take 10 s, and not 8.
Each dial that a balancer sends to the same side costs one more such wait. That was left as it is: to dial again at once would multiply
the dials of every client during a split, and the client cannot tell a split from a shard that no node serves.
