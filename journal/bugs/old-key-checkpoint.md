# After `replace-key`, a quiet group's view stayed stale for good

- **Found by:** a model looking for hangs.
- **How it showed:** A personal server that restarted refused the group's checkpoint three times a second, and kept leaving sound nodes.
- **Cause:** A feed kept its checkpoint as signed bytes, and replaced it only by one with a higher number.
- **Fix:** A feed drops a checkpoint whose key is replaced, and a node signs it again.
- **Test:** `a_quiet_feed_that_stays_open_has_its_checkpoint_signed_by_a_new_key`.
- **Cost:** A relay may have no checkpoint for a quiet group until its next, so its readers load pages from the head.
