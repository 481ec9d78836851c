# Pins came back in the order of their return

**Found by** a model testing disasters, and [left as a limit](pending-and-never-lost.md). Each returning pin went to the top of its list, so two moderators' pins could swap.

**The cause:** a pin was ranked only against other edits to the same post's place.

**The fix:** from version 6 of the rules, a returning pin goes below those at its spot that were first saved after it.

**Test:** `pins_keep_their_order_whichever_is_back_first`.

**Cost:** a few look-ups for each pin that it passes.

**What is left.** A pin that was put below another goes to the top if that one is not pinned yet, or follows it if it was moved later. An entry moves only one pin, so the other's return cannot mend that.
Nor can it wait, since its proof does not say that the other was ever pinned.
