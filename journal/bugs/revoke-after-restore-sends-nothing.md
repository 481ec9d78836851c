# After a restore, `device revoke` exited with 0 and sent nothing

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The device that had made the revocation was gone, and the thief posted again.
- **Cause:** The server's own repeat had been rejected as `no_change`, and went on counting as done in the new epoch. So
  did the host's earlier word.
- **Fix:** A new epoch makes such a repeat pending again, and forgets which revocations the host had shown.
- **Test:** `a_revocation_that_was_only_a_repeat_takes_the_place_of_the_lost_one`.
- **Cost:** One more edit is sent for each after a disaster.
