# A forged unban outranked a ban that was still away

**Found by** a model reviewing [vouched proofs](../ranking.md). A moderator with a stolen signing key forged the proof of an unban with a late place. The owner's lost ban then came back void.

**The cause:** a void proof that its author vouches for gave its edit whatever place it claimed. We had listed this as beyond any system, since a true unban brings the same bytes. But the host can keep the ban in both cases.

**The fix:** from version 6 of the rules, such a place replaces no stricter lost edit of another member's. The forged giving of a role had the same effect on a ban, and the same rule stops it.

**Tests:** `a_forged_place_does_not_outrank_another_members_ban_that_is_still_away` and `a_vouched_unban_lifts_another_members_ban_that_survived`.

**Cost:** where proofs are void, an honest lifting of another member's lost ban or limit returns with no effect, and must be made again.

**What is left.** The host attests the claimed place. If a second restore loses the forged edit too, that attestation counts as a true proof. That [has been fixed](forged-place-becomes-true.md) since.
