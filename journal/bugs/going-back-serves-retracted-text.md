# Going back from a restore served what was retracted on it

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a real restore the operator recovered the old nodes. They kept their caches, and served a text whose retraction the restored host had saved.
- **Cause:** Sparing took a shard's majority for proof that it had lost nothing, though another cluster had been the host meanwhile.
- **Fix:** Each real cluster's last epoch is noted beside the orders, by `restore` and by `recover`. A recovery that finds a later one of another cluster asks whether members used that, and spares nothing unless the answer is `--was-trial`.
- **Test:** `going_back_from_a_restore_asks_and_erases_the_texts_only_if_members_used_it` and `going_back_a_second_time_asks_too`.
- **Cost:** One more question.
- **What was guessed wrong:** That the newest restore is all that need be noted. A model testing that fix went back twice, and hid a used restore behind an unused one.
- **Left:** A restore of which no record is in reach leaves no trace on the old nodes. The manual says to add `--images yes` then.
