# One unreadable block made a move endless

- **Found by:** a model testing the fix for copying cached bodies.
- **How it showed:** `remove` had not ended after 150 s, and no text of the shard's other groups was copied.
- **Cause:** A failed read of the log sent the copying back to its start.
- **Fix:** After a failure the entries are listed one by one. Those that cannot be read are passed over, and tried again after ten minutes.
- **Test:** `a_block_that_no_node_has_keeps_no_other_body_from_moving`.
- **Cost:** The texts of the unreadable entries are not copied.
