# Transfers over a thin line never ended

- **Found by:** a model testing thin lines.
- **How it showed:** Downloads, uncached files, a relay's long messages, pairing and the backup were each dropped and begun again for ever. At 2 Mbit/s a 12 MB
  backup held 344 bytes after three minutes.
- **Cause:** Each gave a whole message a fixed time.
- **Fix:** Only silence ends a transfer: bytes earn time while a message is unfinished.
- **Test:** `e2e/thin_lines.rs`, and `it_becomes_whole_over_a_line_on_which_a_chunk_takes_long`.
- **Cost:** A line that drips can hold a wait for longer.
- **More:** [silence](../silence.md) has the options that lost, and the wrong guesses.
