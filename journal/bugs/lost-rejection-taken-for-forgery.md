# A rejected post was saved after a restore

- **Found by** the checker's short run, once, on a crowded machine.
- **How it showed:** A post was rejected for a timeout, and its server held the host's proof of that. After a restore the post was saved, behind its author's returning edits, as one with no proof would be.
- **Cause:** Under a new key, a personal server asks the host about every verdict, and takes one of this epoch that the host lacks for a peer's forgery. It read those suspects from its disk, and then asked in whatever epoch it knew by then.
  A restore brings both a new key and a new epoch. If the epoch came between the two steps, a lost rejection passed for a forged one, and the edit was sent as new. This was inferred from the run's files and the code, since nothing logs that step.
- **Fix:** The transaction that takes a verdict back first checks that it is still a suspect. The new epoch is stored before that, and ends the suspicion.
- **Test:** `a_rejection_that_a_new_epoch_has_lost_is_not_taken_for_a_forgery`.
