# The TypeScript example's feed neither probed nor checked the epoch

**Found by** a model that read the documents against the code. A program copied from the example would wait in silence on a node with no majority, and after a loss would take a new log's entries
for the next of the old one.

**The fix:** the feed probes every 2 seconds, yields `"fresh"` and `"stale"`, and fails on a greeting, head or frame of another epoch.

**Test:** `examples/typescript/contract/feed.ts`, against a mock server. The check of a frame's epoch has no test of its own.
