# A leaving overtook the closing of a channel

**Found by** a model testing the seal (leave-passes-close).

**How it showed.** A seal had ended and still waited for someone. A moderator closed a channel, which waits for the seal to go, and left. The closing was later rejected as `not_member`.

**Cause.** [An earlier fix](invite-freezes-owner.md) let every edit that such a seal takes pass one that it holds. That included a leaving, which changes the verdict on all that it passes.

**Fix.** A leaving passes nothing that waits for a seal. Nor does a moderator's dropping of their own role, which had the same fault.

**Test.** `order::sealed::giving_up_a_right_waits_for_what_its_author_asked_of_a_seal_that_has_ended`.

**Cost.** The member keeps their place or role until the seal goes, or they abandon the edit that waits.
