# A device with an old view sent a post behind a rejected ban

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`.
- **How it showed:** A phone last saw a group as public, and imported a ban and a post that were written for it as private. The ban was rejected, and the laptop listed the post as not sent. The phone sent it.
- **Cause:** A rejected ban counted as harmless on the word of any view that said "public".
- **Fix:** It is not harmless if it, or any pending edit of its author there, is marked as written for a private group.
- **Test:** `failed_closings::nor_does_one_whose_old_view_says_that_the_group_is_public`.
- **Cost:** A post to a group that has since turned public can be refused, and must be sent again.
