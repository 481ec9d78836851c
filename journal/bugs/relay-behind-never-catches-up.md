# A relay that had fallen behind a busy node caught up too slowly, and its readers saw retractions late

- **Found by** reading the counts of [the second run](live-edits-leave-their-replicas.md#the-second-run-at-full-size) of `overload/lost-zones`, second by second.
- **How it showed.** This delay came after the acknowledgment. Until the killed zone returned, no retraction took over 2 s to be hidden. Then the relays gave up probes and changed nodes, and their readers fell up to 40 s behind.
  From second 47 the median reader was behind too, and was still 9 s behind half a minute later. The hot group's two nodes were full, and their reads waited for credit 14 to 49 times a second.
- **Cause,** from those counts and from reading. No trace of ours showed it, since our copies starved the relays first.
  1. A node keeps a busy group's frames for about six seconds, and a new feed has none. So a relay that changes nodes is read for from the log, 1,024 entries at a time.
  2. Those reads were charged to the credit for checks of access. On a full node that is a tenth of a core, for all relays and all checks together. The group meanwhile grew by about 5,000 entries a second.

  The line's own comment said that it gave way to nothing. It had its own threads, but shared their account.
- **Fix.** Such a read counts as a feed's, and needs no credit. Its work is bounded by what the relays lack, and by three threads.
  A node's feeds and its relays' links also have threads of their own now. They used to stand in line with the node's own clients, and in `one-core-day` [a storm of those stopped the frames](retractions-stand-in-line-with-a-storm.md) for up to 25 s.
- **Test.** `a_relay_that_is_behind_waits_for_no_credit`.

## Measured

Each column is one run of all of `overload/lost-zones`, with seed 82. "With" has these fixes and [the one for relays' writers](live-edits-wait-in-a-relays-line.md), which were not run apart.
Only the middle two are a pair, on 24 cores with few builds beside them. The first had 32 cores, of which its host stole up to 37%. The last ran beside the whole test suite. The load tool had 14 cores in the first, and seven in the others, which it filled.

| | `4d840d05`, starved | Without | With | With, crowded |
|---|---|---|---|---|
| Readers who saw a retraction over 30 s late | 19 | None | None | None |
| The hot group's retractions hidden: p99, slowest | 37, 40 s | 0.04, 0.3 s | 0.13, 2.1 s | 3.5, 10.7 s |
| Its verdicts: median, p99, slowest | 0.85, 12.2, 32 s | 0.13, 1.6, 4.7 s | 0.20, 2.4, 7.8 s | 0.16, 3.8, 25 s |
| Other groups' verdicts: median, p99, slowest | 0.19, 5.3, 30 s | 0.11, 1.8, 4.3 s | 0.13, 2.4, 8.3 s | 0.18, 5.4, 35 s |
| The storm's drain, of 120 s allowed | 91 s | 103 s | 94 s | 121 s |
| The hot group's erasures on unwatched servers: median, and the share that never ended | 18 s, none | 41 s, 13% | 32 s, 4% | 50 s, 28% |
| Views that had not settled at the end | None | 20,210 | 13,014 | 41,445 |

**So these runs do not show that the fixes work.** With its cores to itself, the code without them hid every retraction in time too. The late retractions need starved nodes, and we have no such run with the fixes.
In the pair, live edits were slower with them, and backlog and erasures quicker. That run took the storm half as fast again until the kill, and its busiest nodes were others, so one pair cannot tell a cost from chance.
Every edit got its verdict in all four. The tool puts off servers that have no live edit, so we believe that it accounts for much of the last two rows.
