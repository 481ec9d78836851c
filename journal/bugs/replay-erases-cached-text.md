# A restart erased a text that had been unhidden, or that a lender held

- **Found by** a model reading the code. The tests reproduced both on whole servers.

| How it showed | Cause | Fix | Test in `server/inheriting.rs` |
|---|---|---|---|
| A post was hidden, unhidden and offered again. After a restart it was `unavailable`. | The replayed hiding erased the text again. | A hiding that may be a replay only puts its post in doubt, as a revision does. | `a_replayed_hiding_*` |
| A lone replica restarted during a move, and a revised text reached no new node. | A lender is never confirmed, so it settled its doubts at each checkpoint, by a revision that was not the last. | Doubts are settled once a checkpoint has passed the end of the log as it was at the start. | `a_lender_that_replays_*` |

A checkpoint also settled doubts before the cache's files had been read, when a miss proves nothing. It now only stores them.

- **Cost.** A replica that has not been confirmed since its start erases a hidden text later: within a second of its confirmation or of that checkpoint. It does not serve the text
  meanwhile. A retraction erases at once, as before.
