# After a restore, a peer's log settled an edit with no proof

**Found by** a model testing recovery from outside.

**How it showed.** On a host that had been restored once, a member with no host saw her post in a peer's copy of the log, and was told `saved`. After a second restore it was rejected as `read_only`.

**Cause.** After a loss a carrier's copy may be saved though the edit stands as rejected, so any entry of a member's own overruled what their server held. That also settled a pending edit,
and did not tell a peer's frame from the host's. So [the earlier fix](saved-with-no-proof.md) held only in the first epoch. A post that was stopped behind a rejected ban had the same fault in any epoch.

**Fix.** A peer's frame settles nothing. A pending edit waits for its receipt. One that stands as failed is marked on disk, and the host is asked for its verdict and proof.

**Tests.** `returning::a_peers_log_settles_no_edit_after_a_restore_either` and `returning::a_rejected_edit_that_a_peers_log_shows_is_saved_once_the_host_says_so`.

**Cost.** While a server has no host, its outbox can list as rejected an edit that its view shows.

**Not built.** Letting a peer's frame overrule only a rejection. That is still a `saved` which a loss can take back.
