# The random test expected an invite with no proof to keep its end

**Found by** the random test of disasters (seed 41152).

**How it showed.** A moderator with no host made an invite for 2 seconds, gave it to a carrier and was killed. The carrier had it saved. After a restore the moderator sent it, and two people joined by it.

**Cause.** The check was wrong. The moderator never heard the verdict, so the invite was a new edit, as the manual says. The `lengths` check allowed for that, and `invites` did not.
No fix is possible in general: if the carrier is away or never got its receipt, all who are back hold what they would if it had never delivered the invite, and then that must run in full.

**Fix.** For an invite that no device of its maker's was told is saved, the check counts from its admission in the new epoch. All others still count from their first.

**Tests.** Three bends in `checker/tests/test_aftermath.py`, whose names begin with `an_invite_that_was`.

**Not built.** A carrier who does hold the receipt could bring the edit back with it. It would race the author's own copy, and could return a post ahead of its retraction.
