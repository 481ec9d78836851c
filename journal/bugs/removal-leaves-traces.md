# A removed resident's leftovers blanked posts and withheld files

- **Found by:** a model testing servers that several members share.
- **How it showed:** A post stayed blank on that server alone. After a restore, a later member's file was never handed out.
- **Cause:** A removal deleted the rejected edit that made a tombstone void, and kept closings that nobody was left to recall.
- **Fix:** It deletes void tombstones first. A start and a new epoch drop the closings of groups that nobody here has to do with.
- **Test:** `a_removal_leaves_no_void_tombstone_and_no_closing_that_nobody_can_recall`.
- **Cost:** None. A tombstone that an earlier release has already made to count is not found again.
