# A forgotten commit index could erase every text

- **Found by:** a model reading the operator's tools.
- **How it showed:** After a power cut and one lost disk, a backup can hold items that the survivors have, but do not know to be committed. `recover` took that for proof of images, and erased all texts despite `--images no`.
- **Cause:** One comparison served both the question about the backup, which must doubt such items, and the erasure, which must not.
- **Fix:** Only a backup that goes past the end of the best log erases. Otherwise the operator's word on images decides.
- **Test:** `a_backup_of_what_the_survivors_do_not_know_to_be_committed_erases_no_text`.
- **Cost:** The question about the backup is still asked then, though it is needless.

A model reading this fix saw that `--images no` then passed over the check for a halted host. It now goes through that check too. That case has no test.
