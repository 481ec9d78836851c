# The journal's syncs on the beat

With `change.patch`, the journal of texts wakes by a timer once in each beat while live texts keep coming. Backlog and erasures wait for that sync, and only a live load that is late gets another.

It showed no gain, so it is not applied. Only these runs were made with it, and no tests.

| The journal's syncs for each write of the log | Without | With |
|---|---|---|
| 1,800 live edits a second on four shared cores, twice each | 1.45; 1.42 | 1.44; 1.32 |
| `half-on-two-cores`, once each, and with other changes in between | 1.01 | 0.99 in the storm |

It was not run on the worst day, which has the most to gain: its journal syncs 1.6 times as often as its log in the storm.
