# `device revoke` exited with 3 for a revocation that was in force

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The member had once read a public group, which answered `not_member`.
- **Cause:** The command gave the worst verdict.
- **Fix:** It exits with 0 once the host enforces the revocation and no edit is pending.
- **Test:** `a_revocation_is_done_though_a_group_that_was_only_read_rejects_it_and_so_it_is_after_a_move`.
- **Cost:** None.
