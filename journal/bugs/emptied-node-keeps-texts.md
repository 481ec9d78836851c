# A node that lost its log and state keeps the texts of shards that moved away

- **Found by:** a model testing the fix that keeps a cache through a snapshot. It is older than that fix.
- **How it shows:** A node loses `wal` and `state` but not `bodies`, and returns after its shards were replaced. Texts that are retracted later stay in its files. They are not served.
- **Cause:** A shelf is dropped only where there is a replica, leftover state or an `unsifted` mark.
- **Not fixed, and not tried.** A start could mark each shelf that has no state as unsifted.
- **Test:** the story of the same name, an expected failure.
