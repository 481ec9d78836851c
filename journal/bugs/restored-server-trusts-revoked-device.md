# A restored server synced with a revoked device

- **Found by:** a model that tested personal servers.
- **How it showed:** A laptop that was paired and revoked after the backup got private posts from the restored server while the host was down. So did one whose revocation was in a group that its member had left, with the host up.
- **Cause:** The server read revocations out of logs. It skipped that if the backup listed one device, and passed over a log that refused it. The question at each meeting went only to groups that the member was in.
- **Fix:** `listGroups` with `revoked` gives the host's own list of a member's revoked keys. Only a fresh one ends the doubt of a restored server. A server that came by a phrase fetches it too, and each meeting of two devices asks for it.
- **Tests:** `a_device_that_came_and_went…` and `a_server_that_slept_through…` in `e2e/restored_homes.rs`.
- **Cost:** One more call for each meeting of a member's own devices. A restored server needs the catalog's majority before it shows a text, but no longer reads whole logs.
