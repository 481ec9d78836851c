# Pins came back in the order of their return

**Found by** a model testing disasters, and [left as a limit](pending-and-never-lost.md). Each returning pin went to the top of its list, so two moderators' pins could swap.

**The cause:** a pin was ranked only against other edits to the same post's place.

**The fix:** from version 6 of the rules, a list that has been through a loss keeps a slot for each pinning or move, as a replicated sequence does. A pin goes below the slot that the post above it had at the time.
Its proof names the edits that placed that post, and it waits for them.

**What failed.** The first fix only put a returning pin below the newer pins at its spot. One that was put below another went to the top if that one was not back, or followed it if it had moved since.
An entry moves only one pin, so the other's return could not mend that.

**Tests:** `pins_keep_their_order_whichever_is_back_first`, and `rules/pinning.rs`. That brings back 150 random histories in random orders, and shows that version 5 fails.

**Cost:** a pin below another is listed as lost for as long as an edit that it waits for is. After a loss, each pin rewrites a memo of up to 4,000 slots. Past that, the vacated slots are forgotten, and a pin that returns still later can be misplaced.
