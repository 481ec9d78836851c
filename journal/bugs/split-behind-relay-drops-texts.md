# A reader behind a relay lost its texts while the nodes were split

- **Found by** a model that tested the fixes to the nodes. 0.3.0 does not have it.
- **How it showed.** Three of five nodes lost their links to the others, and a relay reached all five. After 28 s a reader behind it had no texts in any of ten groups.
- **Cause.** A relay reported an outage if every upstream was cut off, or every one had named the group as unserved. Here some did each, so it reported none, and the reader took the host for late.
- **Fix.** An upstream that is cut off counts as unable to serve any group.
- **Test.** `an_upstream_that_is_cut_off_is_not_left_to_try_for_any_group`. The tester's script needs a network of its own, and is not in the tests. It failed in 4 of 4 runs before the fix, and passed in 2 of 2 with it.
- **Cost.** None.
- **Left.** The tester once saw direct readers go blank after 102 s, with proxies that held the nodes' bytes. That did not repeat in two runs.
