# A restart just after a new signing key refused sound frames

- **Found by:** a model testing personal servers.
- **How it showed:** The server hung up on a sound node again and again, for up to 30 s.
- **Cause:** The old key's last minute was kept only in memory.
- **Fix:** Its end is stored with the new serial. A date that has gone back does not lengthen it.
- **Test:** `a_replaced_keys_minute_outlasts_a_restart_and_is_never_made_longer`.
- **Cost:** A field in the server's settings.
