# A personal server that returned with a backlog could keep retracted texts for a minute

- **Found by:** reading, after [erasures of up to 56 s](../feeding-relays.md#erasures-of-45-s).
- **Cause:** A client with only backlog tells a busy server that its greeting can wait, and waited for 55 s. Its views had no news meanwhile, and time without a connection does not count against their texts.
- **Fix:** A client that follows any group lets itself be put off for 8 s, and then dials as one who waits.
- **Test:** `a_server_that_returns_with_texts_is_not_put_off_until_it_is_too_late_to_erase_them`.
