# `flush` exited with 0 after a sync that failed

- **Found by:** a model testing personal servers.
- **How it showed:** A member revoked her old device on that word, and lost two texts.
- **Cause:** Only a first sync that never ended was looked for.
- **Fix:** Each paired device's last sync must have ended well, unless it is revoked.
- **Test:** `flush_is_pending_while_a_paired_device_cannot_be_reached`.
- **Cost:** `flush` exits with 4 while a paired device is off. An unfinished first sync gives 4 too, where it gave 1.
