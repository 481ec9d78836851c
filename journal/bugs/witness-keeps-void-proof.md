# Open: a witness keeps a proof by a replaced key

- **Found by:** a model testing the fix of witnesses.
- **How it showed:** After `replace-key`, a restore and the revocation of the device that had retracted, a newcomer read the text.
- **Cause:** A witness fetches its attestations once, and not again under a new signing key.
- **Fix:** None yet. It should ask again, as an author does.
- **Test:** `witness-keeps-void-proof`, among the known issues.
