# `device revoke` exited with 0 and had sent nothing

- **Found by:** a model testing personal servers.
- **How it showed:** After `account recover --no-fetch`, the command and `flush` succeeded, and the stolen device went on reading and posting.
- **Cause:** The revocation was made once for each known group, which was none. An empty list of edits counted as all saved.
- **Fix:** A revocation is pending until there is evidence from the host: a saved edit, an entry or a rejection for that key. Both commands wait for that and otherwise exit with 4. A server with no group asks the host for the member's groups, also later by itself.
- **Test:** `a_revocation_from_a_server_that_knows_no_group_is_pending_until_the_host_enforces_it`, `a_revocation_by_someone_who_is_in_no_group_is_pending_until_they_join_one`.
- **Cost:** The personal server's format is 12. Someone who revokes a device while in no group gets 4 from `flush` until they join one.
