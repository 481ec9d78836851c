# A moderator's lost ban was rejected if their dismissal came back first

**Found by** the random test of ranking, which excused it.

**How it showed.** A moderator banned someone, never heard the verdict, and later lost their role. After a restore the ban was saved again if it came back before the taking of the role, and was otherwise rejected.

**Cause.** A proof named only the edits that had set the same thing, so nothing showed that the ban had been saved.

**Fix.** From version 6 of the rules, an edit that can take a member's power names their last 16 uses of it. A copy of a named edit returns as if it had a proof.

**Tests.** `a_ban_with_no_proof_returns_after_its_authors_dismissal`, which also shows the old outcome under version 5. `rules/any_order.rs` now pins the exact number of each excuse.

| Rules, on 1,000 seeds of each of five scenes | Too loose | Too strict |
|---|---|---|
| With [doubted moderators](dismissed-moderator-moderates.md) | 170 | 423 |
| And with this fix | 131 | 395 |

**Cost.** One more memo for each edit of a moderator's, and up to 640 bytes in the proof of a dismissal. Posts, reactions and joins pay nothing.

**What is left.** In all 131, a copy was decided as new before any proof named it, and nobody brought its own proof.
The edit that should have prevailed was rejected for its author's permission or standing in 73, as a conflict in 26, and for a missing member or edit in 11. In 21 it was saved, and yielded to another.
Saving the first kind would let a dismissed moderator backdate a new ban, which has the same bytes. Waiting for a proof would leave every such ban without a verdict for good, and the operator knows no more than the host.

The test also excused a door whose approval stayed on beside any private profile that had come back as a copy. It now does so only if the two were written apart, and the profile is not replaced.
That leaves seed 939, where approval stays on since a profile's proof comes after the door has returned: `approval_ends_though_an_earlier_profile_is_proved_late`. That proof's entry cannot change the door too. A moderator can turn approval off again.
