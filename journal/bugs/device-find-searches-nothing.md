# `device find` searched nothing on a new server

- **Found by:** a model testing the clients and connectors.
- **How it showed:** After `account recover --no-fetch` it exited with 0, and did not list the stolen device.
- **Cause:** It searched only the groups that the server knew.
- **Fix:** It asks the host for the member's groups, and fails if it cannot.
- **Test:** `a_revocation_is_done_though_a_group_that_was_only_read_rejects_it_and_so_it_is_after_a_move`.
- **Cost:** None.
