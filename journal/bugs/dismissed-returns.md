# A lost edit was called rejected, and returned after it was dismissed

**Found by** a model testing returning edits (lost-then-saved, dismissed-returns).

**How it showed.** A reply that waited for a lost post was listed as `rejected`. Its author wrote it anew and dismissed it, as the manual said. When the post
came back, their phone delivered the old reply too.

**Cause.** `lost` was only a reason, under the status of a verdict. A dismissal was a flag in one device's database.

**Fix.** `lost` is a status, with exit code 4. Dismissing a lost edit first sends an `abandon`, so the host bars every copy.

**Test.** `withheld::a_lost_reply_is_not_rejected_and_once_dismissed_returns_from_no_device`. The second story passes as soon as the status is not `rejected`,
so only this test shows the dismissal.

**Cost.** A program that reads `status` meets a fourth value. A copy that reaches the host before the `abandon` is still saved.
