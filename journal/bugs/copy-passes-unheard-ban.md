# A resent post passed another device's failed ban

- **Found by:** a model reading the rules. It needed no carrier.
- **How it showed:** A phone's post was rejected, say for a read-only channel. A ban then failed on the member's laptop. The phone had not heard of that, the member sent the post again, and it was saved.
- **Cause:** The host guarded no copy, on the ground that a copy is sent on purpose. That holds only if the failure is what stopped the first sending.
- **Fix:** Under version 7 of the rules, a copy is guarded like any text if its first sending was rejected for something else.
- **Test:** `so_is_the_copy_of_a_text_that_was_rejected_for_something_else`.
- **Cost:** A copy cannot name the failure as its `after`. So a device that has heard of it only by a sync has one copy rejected, and the next passes.
