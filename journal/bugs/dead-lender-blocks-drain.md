# Open: after an upgrade, a dead node holds up a drain

- **Found by:** a model testing the fix of moves.
- **How it showed:** A cluster of an earlier release was upgraded with one node dead. `drain` of a sound node did not end until the dead one was removed.
- **Cause:** Earlier releases left no mark that a cache was filled, so no live node counts as filled, and the dead one stays as a lender. The fix of `lender-dropped` for
  nodes that are away caused this. It was kept, since the old bug lost texts.
- **Fix:** None yet. A converted folder could be marked as filled.
- **Test:** `dead-lender-blocks-drain`, among the known issues.
