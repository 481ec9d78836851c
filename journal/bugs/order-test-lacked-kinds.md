# The property test of order did not write every kind of edit

- **Found by** a model that compared it with what was asked for.
- **Cause.** Its scripts had no join, request to join, handing over, abandonment, renaming of a channel, moving of a pin, or new or changed role. Its state left out channels and roles.
- **Fix.** The 120 seeds are as they were, and 120 more have those kinds too. All compare channels and roles. They found that the manual left out one case: an abandonment has no place in the order, so any edit may pass it.
  That changed no verdict or state in these seeds, which abandon only edits that name a missing one.
- **Test:** client `order::random`. Its two devices hold the same edits; e2e `pairing::random` covers devices that are apart.
