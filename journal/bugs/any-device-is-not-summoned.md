# A seal waited for any device of a member whose device was online

**Found by** the random test of disasters, in seed 720034.

**How it showed.** A moderator's role returned before her join, so the seal knew none of her keys and waited for any. Her new device had no place in that group, and never reported.

**Cause.** `listGroups` with `awaiting` found only the seals that named the asker's own key.

**Fix.** It also finds those that wait for any device of the asker's member.

**Test.** `a_device_reports_to_an_unknown_group_whose_seal_waits_for_any_of_its_members`.

**Cost.** None.
