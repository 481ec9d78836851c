# One failed read destroyed a sound file of texts

- **Found by:** a model testing the core.
- **How it showed:** A lone node's disk failed a single read as the node started. It overwrote the only copies of 200 texts, and logged nothing.
- **Cause:** What cannot be read cannot be indexed, and so could never be erased. It is therefore overwritten, and the first failure of a read or an open was taken for that case.
- **Fix:** Each is tried four times over two seconds. Giving up a file, or its end, is logged.
- **Test:** `an_open_or_a_read_that_fails_for_a_moment_has_nothing_overwritten`.
- **Cost:** A bad sector holds up its shard's cache for two seconds.
- **Left:** Reads that fail for longer still cost the rest of that file. Keeping it would keep retracted texts too.
