# A retracted post put its device's earlier edits behind another device's

- **Found by** a model that tested [the merging of devices' edits](synced-late-passes-private.md).
- **It showed** as a post that was saved ahead of an earlier change to private, and a role that stayed given.
- **Cause.** The merge kept each device's edits in the order of their arrival, but for withdrawals. A sync also brings retracted posts first.
- **Fix.** The order of arrival counts only for edits that were written here. Others go by their times, and by the edits that they name or follow.
- **Test:** e2e `offline::order::a_post_that_was_retracted_does_not_put_its_devices_earlier_edits_behind_anothers`.
- **Cost.** None.
