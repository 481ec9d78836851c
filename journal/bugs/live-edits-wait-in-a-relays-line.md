# On a relay that was short of cores, live edits stood in line with every other client

- **Found by** [tracing](../experiments/tracing-lost-zones/README.md) copies of `overload/lost-zones`, to learn what [its first fixes](live-edits-leave-their-replicas.md) had left. Builds were taking most of the machine, as its host had in the runs before.
- **How it showed.** The hot group's median wait for a verdict grew to 10 s in one copy and 40 s in another, while the nodes were half idle.
- **Where the time went.** It was all before the acknowledgment, and none of it was on the nodes.

  | Through a killed zone and one that was cut off | Nine nodes, two relays | Six nodes, one relay |
  |---|---|---|
  | A live run on its node, mean | 66 ms | 17 ms |
  | The same run on its relay, from being read until its answer was taken, mean | 4,078 ms | 1,427 ms |
  | Live runs that waited for a proof to be judged | None | None |
  | The hot group's feed at a relay, furthest behind in samples a second apart | 225 ms | 91 ms |

- **Cause.** Each client of a relay is a task, and all stood in one line with polls, summaries, backlog and handshakes. A round of it took seconds. A live edit waited one round to be read, and another for its answer to be written.
  Nodes have put live edits first for long, but relays never did.
- **Fix.** While that line is long, a connection that sends a live edit moves to threads that the system runs first, until it has not written for ten seconds. With a short line nothing moves, so a relay with cores to spare does no more work than before.
- **Tests.** `a_connection_moves_as_often_as_a_part_asks` fails if a connection can move only once, as before. `a_writer_goes_first_only_past_a_long_line_and_only_for_a_while` covers the rule. No test of real processes makes the line long.

## Measured

Both ran at the same time from one program, with the rule turned off in one, on twelve cores each and beside builds. The load tool lagged in both, and the first had the busier cores in its first seconds.

| `one-relay.toml`, seed 82 | Without | With |
|---|---|---|
| A live run on its relay, mean | 1,427 ms | 49 ms |
| The hot group's verdicts: median, p99, slowest | 3.4, 21.9, 44.6 s | 0.15, 9.3, 22.3 s |
| Other groups' verdicts: median, p99, slowest | 2.7, 13.9, 30.6 s | 0.20, 8.3, 18.5 s |
| The hot group's edits visible: median, p99 | 1.8, 35.2 s | 0.16, 9.3 s |
| Its retractions hidden after their acknowledgment: p99, slowest | 1.5, 5.5 s | 4.0, 5.7 s |
| Its slowest erasure on an unwatched server | 54 s | 50 s |
| The storm's drain | 60 s | 57 s |
| Newcomers with no view in their 5 s, of 50 | 16 | 35 |
| The relay's processor time | 57 s | 56 s |

So newcomers pay for it. Hiding is counted from the acknowledgment, which now comes a round sooner.
At full size, where the relays had cores to spare, [the fix showed no gain](relay-behind-never-catches-up.md#measured), and live edits were slower in the one pair of runs.

## Wrong guesses

From reading we expected a relay's feed to stay at a node that was catching up, the lease on revocations to hold frames back, or live edits to wait for proofs again. The trace showed none of those.
We also took the first full-size run for a collapse of the product. It was one of the load tool, which had under two cores, since builds of idle priority do not give way to another session's processes.

## What is left

A writer's first edit still waits one round to be read. One who must connect first waits about five: to be accepted, for each step of the handshake, and to be read. We believe that those are the slowest edits above, since no run spent over 8 s on the relay.
Handshakes could move to the writers' threads too. We did not try it, since a storm's 8,000 would then stand before the edits.
