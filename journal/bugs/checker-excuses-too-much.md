# Two of the checker's excuses covered more than they explained

- **Found by:** a model reading the project's own records.
- **How it showed:** In `aftermath`, the first waiver excused readings past an absent denial in every group, and so did the first ending of a seal. In the main run, a former member's `getParts` passed the check of privacy if only the post's address had their name, and no bent record tested that.
- **Cause:** The record had one time for all groups. The check of a leaver's call looked at the addresses in `bodies` alone.
- **Fix:** Both times are kept for each group, and each seed's line counts the readings that they excuse. A leaver must have written each version that they are given, and the reply may hold nothing else.
- **Tests:** `waiving_in_another_group_releases_a_returned_text`, `a_new_post_is_read_once_another_groups_seal_is_ended` and `checker/tests/test_leavers.py`.
- **Cost:** A kept record of an earlier `aftermath` can no longer be judged.
- **Left:** A lifting that was lost before anyone had its proof may still yield to the edit that it lifted. That excuse is about one edit, is counted and has bent records, and ends only with the limit itself.
