# An interrupted replacement of the admin token locked the operator out

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** `replace-key --with-token` was killed once the nodes had the token. Every later command with that token file was refused, the same one included.
- **Cause:** The token was written down only after the nodes had answered.
- **Fix:** Each token is noted in a file beside the token file before it is sent. Commands try the noted tokens first, and the next replacement finishes the work and removes the note.
- **Test:** `replacing::one_that_is_killed_at_any_step_can_be_run_again` kills the command as each of its requests is answered.
- **Left:** If the token file's folder cannot be written, the command warns and goes on, since a stolen token must end. The new one is then only in the nodes' credentials.
