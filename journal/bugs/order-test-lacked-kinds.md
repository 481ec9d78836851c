# The property test of order did not write every kind of edit

- **Found by** a model that compared it with what was asked for.
- **Cause.** Its scripts had no join, request to join, handing over, abandonment, renaming of a channel, moving of a pin, or new or changed role. Its state left out channels and roles.
- **Fix.** The 120 seeds are as they were, and 120 more have those kinds too. All compare channels and roles. They found no bug.
- **Test:** client `order::random`. Its two devices hold the same edits; e2e `pairing::random` covers devices that are apart.
