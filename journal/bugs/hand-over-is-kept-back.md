# An earlier owner could keep back their hand-over

**Found by** a model reading the project's own list of limits after a disaster.

**How it showed.** A restore lost a hand-over. Its author's server did not send it again, so they owned the group for good.

**Cause.** Only an edit's author got its proof, and an author could also abandon a lost edit.

**Fix.** A hand-over is witnessed as a retraction is, by the new owner and about 16 members. A witness brings it back before it reports. From version 6 of the rules no abandonment stops it.

**Tests.** `the_new_owner_brings_back_a_hand_over_that_its_author_keeps_back` and `a_witness_brings_back_a_hand_over_though_its_author_has_abandoned_it`.

**Cost.** Two calls for each witness of a hand-over.

**Left.** While no witness is back, the host holds just what it would if nothing had been handed over, and the earlier owner can ban the new one. Any member may be the heir, so waiting means [waiting for all](absent-members-revocation.md).
The phrase is the earlier owner's own, and the operator knows no more than the host. `an_earlier_owner_who_keeps_back_the_hand_over_does_not_rule` shows that, and is expected to fail.
A server whose view skips the entry does not witness it. That could be mended in the summaries, and was not tried.
