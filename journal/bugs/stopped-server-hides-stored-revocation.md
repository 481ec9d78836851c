# `device revoke` said "not stored" of a revocation that was

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The server was killed during the command, which exited with 1. The revocation was sent at the next
  start.
- **Cause:** Three commands that write many edits treated a lost answer as a failure.
- **Fix:** They hand their edits over as every other write does, and exit with 4.
- **Test:** `a_revocation_whose_server_stops_after_storing_it_is_pending`.
- **Cost:** None.
