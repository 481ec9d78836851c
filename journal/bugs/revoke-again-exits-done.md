# A second `device revoke` exited 0 while the first was pending

**Found by** a model testing exit codes, in `revoke-again-exits-done`.

**The cause:** groups whose revocation was on its way were left out of the reply, and an empty reply is success.

**The fix:** the reply includes the pending revocations of that key. `device retractions --sign` had the same mistake, and the same fix. It costs nothing.

**Tests:** `revoking_again_is_pending_for_as_long_as_the_first_is` and `signing_retractions_again_is_pending_for_as_long_as_they_are`, in `e2e/keys/revoking.rs`.
