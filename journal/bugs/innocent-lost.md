# Edits that waited behind a lost one were shown as rejected, and cost CPU for ever

- **Found by:** a model testing restores.
- **How it showed:** Twenty sound posts were listed as lost and then saved. The lost joins of 1,500 members cost a node 109 s of CPU.
- **Cause:** Every waiting edit had its own timer and was sent again every two seconds, and each housemate's join started another round of inquiries.
- **Fix:** An edit is queued for the thing that it needs, and inquiries go a round at a time.
- **Test:** `link/waits/tests.rs` and `many_calls_to_ask_for_everyone_make_one_round_at_a_time`.
- **Cost:** None known.
- **More:** [lost-waits](../lost-waits.md) has the options that lost, and the wrong guesses.
