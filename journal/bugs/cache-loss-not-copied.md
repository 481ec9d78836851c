# Open: a replica does not copy a text that a failed write or a power cut has cost it

- **Found by** reading the code. It was a known issue with no test.
- **How it shows.** One replica lacks the text until a reader asks there, or its shard moves. The text is lost only if the other replicas lose it too, and its owner never returns.
- **Cause.** A replica copies from the others only while it has a debt, and neither fault leaves one. [A damaged file](torn-erasure-drops-later-uploads.md) now does.
- **Not fixed, and not tried.** A debt for each failed write would go through the shard's whole log at each try of an upload that does not fit, and would hold up moves while the disk stays full.
  A power cut can shorten a file without a trace, so every start after a crash would have to go through every log. Both need a debt for only a stretch of the log, which there was no time to build.
- **Tests.** The stories `failed-write-not-copied` and `power-cut-not-copied`, as expected failures.
