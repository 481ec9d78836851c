# A post that returned behind its retraction kept its text

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a restore, the author's other device listed the text for good.
- **Cause:** Such an entry makes no post, so it is in no list that a sweep reads, and only rejected posts were asked
  about by name.
- **Fix:** After a disaster a sweep asks by name about every post, and a return is followed by a sweep.
- **Test:** `a_post_that_returns_behind_another_devices_retraction_is_erased`.
- **Cost:** On a restored host, a sweep makes one more call for each 1,000 posts.
