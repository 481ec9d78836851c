# An unwatched personal server stayed with a late server for up to 160 s

- **Found by:** a model reading the project's own records.
- **How it showed:** A server answered pings but confirmed no head. The view was marked stale, but a retracted text stayed on the disk.
- **Cause:** The client could not tell one late server from a late host. [When all 96,000 clients moved](../unwatched.md#the-whole-network-found-three-more-loops) they kept the host overloaded, so each now waited long.
- **Fix:** The client greets another server 3.5 s after the group is overdue, and moves unless that one says that it is `swamped`: it is failing 256 or more polls itself.
  So one bad server loses its clients in time, and a late host gets one handshake from each, and no follow or check of access. While the others are swamped, the long wait remains.
  We also weighed asking the other server for the group's head. That is exact, but would send a check of access to the nodes for every client, which is [a loop that we had removed](storm-never-ends.md).
  At first a group that the host had lost also counted as overdue, and its clients moved every half minute. A model running the checker's disasters saw that. A refusal that is no outage now starts the wait anew.
- **Test:** `a_server_that_only_confirms_nothing_is_left_in_time_to_hear_of_a_retraction`, and `a_late_server_is_kept_for_long_but_not_for_ever_while_the_others_are_swamped`. For the lost group, `a_server_that_says_that_it_has_no_such_group_is_not_late`.
- **Cost:** While a group stays unconfirmed, each of its unwatched clients makes about one more handshake a minute. A host of an earlier release never says `swamped`.

## While the other servers are swamped

- **Fix:** The client still stays, since moving all the same is the loop that kept the host overloaded, and a swamped server need not be any sooner.
  But a view that stays for that reason drops its texts, from memory and disk, as soon as the other server has said `swamped`. That is 20.5 to 25.5 s
  after its last confirmation, plus one greeting. It sends nothing, and fetches nothing until someone looks.
- **Test:** `meanwhile_no_text_is_kept_that_may_have_been_retracted_30_seconds_ago`. It replaces an expected failure that demanded the move which its neighbour forbids.
- **Cost:** A member who goes offline after such an overload, without having looked, cannot read those texts.
- **What is left:** A member's own records are never dropped on a doubt. One that they retract on an unpaired device stays until the server hears of it, as it does offline.
