# `flush` exited with 0 for a retraction that took nothing down

- **Found by:** a model testing the clients and connectors.
- **How it showed:** It printed "1 saved", and the post still showed.
- **Cause:** The report of many edits looked only at their status, and not at `no_such_post`.
- **Fix:** It lists such a retraction and exits with 1, as `retract` does.
- **Test:** `many_edits_fail_if_a_retraction_among_them_took_nothing_down`.
- **Cost:** None.
