# Long texts that were saved just after an outage reached no replica

- **Found by** a model testing the fix for [a node that woke](woken-node-keeps-only-text.md), which missed this case.
- **How it showed.** A node with no replica was silently cut off for 5 s, twelve times. In each of five runs, 36 to 121 of about 1,650 saved posts of 12 kB had their text on no node.
- **Cause.** Long bodies go on the bulk link, which fails and returns apart from the quick one. Their edits were saved at once, and nothing showed that the bodies were lost.
- **Fix.** A node keeps the long bodies of the last 15 s, up to 64 MiB, and sends them once more to a replica whose bulk link opens (`bodies/repeats.rs`).
- **Test:** `bodies::a_long_body_that_missed_a_replica_follows_when_its_link_is_back`.
- **Cost.** That memory, and each such body goes at most twice on a link.
- **Not chosen.** The quick link as a fallback, where long bodies would hold up Raft.
- **Left.** A bulk link that stays down for over 15 s, while the quick one works, still costs its replica those texts.
