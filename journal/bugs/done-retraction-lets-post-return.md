# A retraction that was "done" did not stop its post after a restore

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The post had been rejected and then retracted. After a restore another device got it saved, and it
  showed for good.
- **Cause:** The retraction had met `dependency_rejected`, which bars the post, but only three other reasons were sent
  again in a new epoch.
- **Fix:** One function says which rejected edits took effect, for new epochs, imports and `retract-all` alike.
- **Test:** `the_retraction_of_a_rejected_post_takes_it_down_if_a_restore_lets_it_be_saved`.
- **Cost:** None.
