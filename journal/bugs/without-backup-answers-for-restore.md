# `recover --without-backup` erased all texts without asking

- **Found by:** a model reading the code.
- **How it showed:** An operator had restored a backup only to check it. A later `recover --without-backup` on the old nodes erased the texts of shards that had lost nothing, and exited with 0.
- **Cause:** That flag also counted as the answer to whether members had used the restored cluster.
- **Fix:** Only `--was-real` or `--was-trial` answers that.
- **Test:** `going_back_from_a_restore_asks_and_erases_the_texts_only_if_members_used_it`.
- **Cost:** None.
