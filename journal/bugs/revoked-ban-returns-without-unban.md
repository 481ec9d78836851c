# Open: a revoked device's ban returns without its unban

- **Found by:** a model testing the seal.
- **How it showed:** After a restore with no proofs, a member who had been banned and unbanned from a phone that was later revoked ended up banned.
- **Cause:** A member vouches for every lost closing of their revoked device, even one that it is known to have undone, and for nothing else.
- **Fix:** None yet.
- **Test:** `revoked-ban-returns-without-unban`, among the known issues.
