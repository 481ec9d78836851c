# Going back from a restore served what was retracted on it

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a real restore the operator recovered the old nodes. They kept their caches, and served a text whose retraction the restored host had saved.
- **Cause:** Sparing took a shard's majority for proof that it had lost nothing, though another cluster had been the host meanwhile.
- **Fix:** A real restore is noted beside the orders and in the old authority. A recovery of an earlier epoch asks whether members used it, and spares nothing unless the answer is `--was-trial`.
- **Test:** `going_back_from_a_restore_asks_and_erases_the_texts_only_if_members_used_it`.
- **Cost:** One more question.
- **Left:** A restore of which no record is in reach leaves no trace on the old nodes. The manual says to add `--images yes` then.
