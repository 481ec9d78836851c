# Clients whose views were refused moved from relay to relay

- **Found by** a model running `storm-never-ends` at `29d9201d`. The storm drained in 134 to 161 s, against a limit of 128.
- **How it showed.** From the failover until the storm's end, about 100 personal servers a second changed relay. One node's core was full, and the other two were a third idle.
- **Cause.** After the kill both relays ranked the same node first, and asked it for everything. Views give way to edits, so it built about 12 a second where over 30 were wanted, and the relays refused the rest.
  A group without a view is confirmed by no poll, so its client [greeted the other relay](unwatched-stays-with-late-server.md). That counted only failed polls, did not say `swamped`, and got the client.
  Each move cost the same node about eight checks of access, which go ahead of views, and the client lost its place in every line. Twenty seconds later it moved back.
- **Fix.** A view that would wait for one node goes to the sound holder with the shortest line (`Routes::to_view`). And a view that is refused as busy counts towards `swamped`, so the crowd stays put if all nodes are that busy.
- **Tests:** `a_view_does_not_wait_for_one_node_while_another_has_room` and `a_relay_that_puts_off_a_crowds_views_says_that_it_is_swamped`. Both failed before the fix.
  [The runs](../overload-runs.md) had both changes, so the gain of each alone is not known.
- **Cost.** Under such a load a relay may ask a more distant node for a view. A server says `swamped` in more overloads, and a client that stays for that reason drops the texts of its overdue groups.
- **Wrong guesses.** That revisions or texts were put off and then sent and checked again: no text was put off in the two runs that were examined, and under 1,000 runs were handed over in each.
  That the nodes had some new costly work: their profile in `one-core-day` was flat, with no function above 1.2%.
- **Left.** Calls other than views still go to the node that a relay ranks first, until that one fails.
