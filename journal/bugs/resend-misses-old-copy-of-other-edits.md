# `resend` missed a far-back copy of an edit that is no post

- **Found by:** a model reading the code, after [the fix for posts](resend-misses-old-copy.md).
- **How it showed:** A device of an earlier release sent a rejected edit again. Over 2,048 entries later, a device that had not synced sent it too.
- **Cause:** Only the newest 2,048 entries were searched, and a miss was taken for "no".
- **Fix:** The search goes on backwards to the entry that caused the rejection, or to a minute before the edit was first written, whichever it meets first.
- **Test:** `so_it_does_far_back_for_an_edit_that_is_no_post`, which failed before.
- **Cost:** A member with several devices downloads that part of the log with its evidence. Long after a live event that is slow. It has not been timed.
- **What is left:** If the edit's date was over a minute ahead, a copy that was saved before that date and is far back can be missed. The other choice was to read the whole log.
