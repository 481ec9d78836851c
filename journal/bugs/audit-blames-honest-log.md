# An audit called an honest log wrong

**Found by** the random test of [ranking](../ranking.md). A model that read the project's records then listed it as a plain bug.

**The cause:** version 4 of the rules could note one field of a door or of a channel's limits, and then reject the edit for the other. That note could make a returning edit void.
An audit sees no rejections, so it came to another entry, and exited with 3.

**The fix:** the audit notes which doors and channels version 4 had limited under a seal, since only those can have such a note. If an edit that returned to one of them differs, it says that the entry cannot be checked, and exits with 1.
It never calls such a log sound.

**Test:** `an_honest_log_that_a_rejected_edit_has_shaped_is_not_called_wrong`.

**Cost:** the audit still stops at that entry. To go on it would have to guess where the rejected edit came, and the log does not say.
