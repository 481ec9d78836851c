# A replica took the chunks of two snapshots for one

- **Found by** the simulator, in one of 18,000 seeds of `commands`.
- **How it showed.** The machine was given a chunk of a later checkpoint in the middle of a snapshot. The real machine refuses such a chunk, and the simulator's asserts.
- **Cause.** Late requests made the source begin again under the same transfer's name.
- **Fix.** The replica ends a fetch whose checkpoint changes, and begins another.
- **Test.** `the_chunks_of_two_snapshots_are_never_mixed`.
