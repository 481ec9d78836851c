# A node that took over two seconds to answer a relay's poll never confirmed anything

- **Found by:** a run of `whole-network` at `419670cc`, on machines that lost up to 60% of their time. Relays gave up 281,000 probes, and each of those moved a feed to another node.
- **Cause:** A relay's round dropped a link's poll 2 s after it began, if another link had answered. The next poll then took its place at the node. So that node's feeds were never confirmed by polls, and each fell back on a probe of its own.
  [Gathering relays' polls](../feeding-relays.md#the-cost-of-feeds) for 250 ms had just taken some of that margin. In calm a node got 5 polls a second, where it had got 12 to 14 on other machines.
- **Fix:** A late answer still renews its feeds. A round waits half as long again as any source has lately needed, up to 3 s more than usual. Each feed whose probe is nearly due joins the next round. A node gathers for 100 ms at most.
- **Test:** `a_node_that_is_slower_than_the_others_to_answer_polls_still_confirms_its_groups`.
