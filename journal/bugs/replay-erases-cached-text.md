# A restart erased a text that had been unhidden, or that a lender held

- **Found by** a model reading the code. The tests reproduced both on whole servers.

| How it showed | Cause | Fix | Test in `server/inheriting.rs` |
|---|---|---|---|
| A post was hidden, unhidden and offered again. After a restart it was `unavailable`. | The replayed hiding erased the text again. | A hiding that may be a replay only puts its post in doubt, as a revision does. | `a_replayed_hiding_*` |
| A lone replica restarted during a move, and a revised text reached no new node. | A lender is never confirmed, so it settled its doubts at each checkpoint, by a revision that was not the last. | Doubts are settled once a checkpoint has passed the end of the log as it was at the start. | `a_lender_that_replays_*` |

A checkpoint also settled doubts before the cache's files had been read, when a miss proves nothing. It now only stores them.

A model asked to break the fix found that a node which restarted without a majority kept hidden texts on its disk (`hidden-text-stays-without-majority`). A hiding is now settled as soon as
all that is known to be committed has been applied. The test is `a_replayed_hiding_erases_its_text_without_a_majority`.

- **Cost.** A replica that has not been confirmed since its start erases a hidden text up to half a second after its replay. A retraction erases at once, as before.
- **Left.** An unhiding that the node does not yet know to be committed comes too late, and that node's copy of the text is erased.
