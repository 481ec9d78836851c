# Open: a rejected change of a public group's About stops a post that gains no reader

- **Found by** a model testing the fix for a revoked ban that was judged too early, which caused it. That bug was a leak, so its fix stays.
- **How it showed.** Offline, a moderator changed a public group's About, made it private and posted, while the owner made it private too. The post was listed as refused, since "anyone could have read it".
- **Cause.** The change of the About counts as an earlier opening that may still be saved. It was rejected in the same answer, but the disk still lists it as pending.
- **What failed.** Counting the rejections that are not yet written (f76b41e) mended it. But this mistake had been hiding [a leak](lagging-view-sends-post.md) in one more case, so that fix was undone. It can return once the leak is mended.
- **Test.** The story of the same name.
