# The manual's move stranded most records

- **Found by** a model testing members' texts and files.
- **Showed as:** `pair` exited with 0 though its sync broke off, `flush` found nothing pending, and the old device was revoked.
- **Cause:** Nothing looked at how the sync had ended, and nothing remembered it.
- **Fix:** `pair` exits with 1. A peer is marked as unfinished on disk until a sync with it is whole. `flush` syncs first, and fails while one of the member's devices has that mark.
- **Test:** `keeping::a_pairing_that_breaks_off_fails_and_so_does_flush_until_a_sync_is_whole`.
- **Cost:** On a paired server `flush` waits for a sync, and up to 10 seconds for a peer that is silent.
- **Also:** `device revoke` is never refused, since the device may be stolen.
