# Placing made a return take several round trips for each undone edit

**Found by** a model testing [the fix of an overtaken lifting](own-device-outranks-lifting.md), which caused it.

**How it showed.** An owner had pinned and unpinned 150 posts, and retracted another. After a restore, over a round trip of 150 ms, her retraction and the seal took 70 s, against 10.5 s before.
With 5,000 changes of one slow mode, a new post waited 81 s, against 13 s.

**Cause.** Each edit that undid an earlier one waited for all the edits before it, and then for a call of its own, even if nothing had overtaken it. The proofs were also read again for each edit.

**Fix.** A wave spends one second in all on such waiting. One call then says which of the earlier edits are back, and only their successors are placed, eight at a time. Each proof is read once for a page.

**Test.** `undone::a_retraction_does_not_wait_a_round_trip_for_each_lost_unhiding`. The two cases now took 11.8 s and 14.8 s, in one run each.

**Cost.** Past that second, a sibling's copy that lands during the return can still outrank its lifting, as it did before either fix.
