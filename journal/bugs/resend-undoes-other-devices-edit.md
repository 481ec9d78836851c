# `resend` replaced a newer text from another device

- **Found by:** a model testing the clients and connectors.
- **How it showed:** A revision that had been rejected as `timed_out` was sent again, and undid a later one.
- **Cause:** Another device's later edit was always taken for the winner of a conflict, which a member may overrule.
- **Fix:** That holds only if the edit was rejected as `conflict`.
- **Test:** `a_rejected_revision_is_not_sent_over_a_later_one_from_another_device`.
- **Cost:** None.
