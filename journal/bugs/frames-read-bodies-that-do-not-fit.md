# A frame read sixty times the bodies that it could hold

- **How it showed:** With up to 1,800 edits of 30 kB a second on starved cores, over 1% of the readers' sightings never came.
- **A wrong guess:** That the cores were simply too few. But the nodes went on using two cores after the writing had ended, while they sent ever less.
- **Cause:** A frame ends at 1,024 entries or 512 KiB. The node read and hashed the bodies of all 1,024, kept the 17 that fitted, and did the same for the next frame. That was 87% of the nodes' time.
  So a feed that was once behind stayed behind, and its reads left nothing for those who asked for a missing body.
- **Fix:** Bodies are read only until the frame is full.
- **Test:** `a_reader_far_behind_long_posts_costs_one_read_of_each`.

Three nodes, two relays and 20 readers shared two cores of a busy machine, with 90 s to settle. The cores cannot carry that load, so the delays stay long.

| | Before | After, twice |
|---|---|---|
| Bodies that never came | 66,029, and 62,036 in an earlier run | 0; 0 |
| The nodes' CPU time, s | 84 | 29; 25 |
| Visible p99, s | Never | 20.9; 18.6 |

One run before the fix, with only 10 s to settle, also reported a broken promise, and its line was not kept. It ended with 105 of the edits missing from the log, so we take it for the promise of a verdict. No other run reported one.
