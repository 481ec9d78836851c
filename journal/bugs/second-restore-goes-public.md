# After two restores a private group became public

- **Found by:** a model testing restores.
- **How it showed:** An older setting prevailed over the newer backup's. Two restores in one second also got the same epoch.
- **Cause:** Times were taken for proof of order.
- **Fix:** An attestation says where its epoch's log left the one before. A restore chooses its epoch, and notes it under a lock.
- **Test:** `a_later_time_in_another_log_does_not_make_a_group_public` and `restores_get_rising_epochs_whatever_the_clocks_of_their_nodes_say`.
- **Cost:** A longer attestation.
- **More:** [seal](../seal.md) has the options that lost, and the wrong guesses.
