# The documents promised less than the brief, and disagreed in 19 places

- **Found by** a model that listed every promise of the brief and the manual.
- **How it showed:** the README let a view say "stale" in place of hiding a post, and gave a figure from a shortened run. The changelog claimed three things that 0.2.0 did not do, and left out that a recovery erased every text.
- **Cause:** failed runs had been written up as limits, and pages were shortened one at a time.
- **Fix:** the README states the five promises as the brief does. Where the code was wrong, it has its own entry here: an owner's room to retract, clocks, a recovery's texts, a machine that goes back, and what `saved` says of a text.
  The other disagreements were errors of the pages, which now say what the code does. Two of those promised too little: a `recall` counts under any key whose proofs count, and a device that is revoked anywhere is asked for no text.
- **Test:** none but the check of links. A model that had not written the changes compared each place with the code.
- **Cost:** none.
