# A rejected change of a public group's About stopped a post that gained no reader

- **Found by** a model testing the fix for a revoked ban that was judged too early, which caused it.
- **How it showed.** Offline, a moderator changed a public group's About, made it private and posted, while the owner made it private too. The post was listed as refused, since "anyone could have read it".
- **Cause.** The change of the About counted as an earlier opening that might still be saved. It had been rejected in the same answer, but the disk still listed it as pending.
- **Fix.** Rejections that are not yet written count too.
- **What failed.** This mistake had been hiding [a leak](lagging-view-sends-post.md) in one more case, so the fix was undone until that was mended.
- **Test:** e2e `private::a_rejected_change_of_a_public_groups_about_stops_no_post_once_the_group_is_private_anyway`. The bug is a race, and the test failed 2 of 4 times without the fix.
- **Cost.** None.
- **Left.** The question about a rejected unban reads the disk as early. It did not fail in 11 tries, and would only stop a post that can be sent again.
