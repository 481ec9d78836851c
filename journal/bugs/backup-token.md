# The backup's systemd unit never saw a new token

- **Found by:** a model reading the operator's tools.
- **How it showed:** After the token was changed, the backup stayed refused.
- **Cause:** `LoadCredential` gives the process a copy.
- **Fix:** The command exits when such a token is refused, and `Restart=` makes a new copy.
- **Test:** `with_a_token_that_systemd_copied_it_exits_when_that_is_refused`.
- **Cost:** A restart, after 5 s.
- **More:** [following-backup](../following-backup.md) has the options that lost, and the wrong guesses.
