# `retract-all` left a post up, because a revoked device had queued its retraction

- **Found by** a model that tested the fix of [records-erased-for-a-thief](records-erased-for-a-thief.md). Only the find's name was kept, and another model rebuilt it from that.
- **It showed** on a server that held a paired device's pending retraction, and had not heard that the device was revoked. `retract-all` skipped that post, the host rejected the retraction, and the post stayed.
- **Cause.** Any retraction in the outbox counted, unless it was already known to be a revoked device's. So did one that the host had refused. A post that was refused here counted as unsaved even if the log showed it.
- **Fix.** A retraction counts if the host has obeyed it, or if it is pending and this device signed it (`Stored::is_reliable`). A log is searched from its start while a post in it has only other retractions.
  In a report of many edits, `already_retracted` is no failure.
- **Test:** e2e `thieves::retract_all_relies_on_no_pending_retraction_of_another_device`.
- **Cost.** A second retraction for each post whose first, by another device, is still pending.
- **A wrong guess:** that an abandoned retraction would do the same. A retraction cannot be abandoned.
