# A stolen device could have a retraction or revocation rejected

**Found by** a model testing the core on real processes. A stolen phone learned the ids of a pending retraction and of its own revocation, and saved two display names as their copies.
Both withdrawals were then rejected as `abandoned`.

**The cause:** an edit is rejected once a copy of it is saved, and nothing ties a copy's kind to its original's. Withdrawals were spared an `abandon`, but not that.

**The fix:** from version 6 of the rules, a withdrawal has no copies. Any other edit can be abandoned by its author's devices anyway.

**Test:** `an_edit_that_calls_itself_a_copy_stops_no_withdrawal`.

**Cost:** none.
