# Why the hot group's backlog was left for last

## The problem

On [the whole network](whole-network.md#four-runs-and-none-carried-it), with relays to spare, the last 294,000 queued edits took 50 s on servers that were half idle. Half of the hot group's were still unseen 96 s into the storm.
Its backlog is paced for its readers, and a pace cannot make up for time that it has lost. Nobody had counted where it lost that time.

## The count

We had each backlog gate note, 50 times a second, why the hot group's next run could not go. [The patch and the workload](experiments/lagging-pile/README.md) are kept.
The workload has the worst day's whole storm and live rates, and 1,200 readers of one channel. Compilers shared its 24 cores, so **the host was late throughout,** as the whole network's was: the median live edit took 185 ms.

There were two causes.

1. **Other groups filled the window.** A paced pile went first, but only once there was room. On a late host room comes in lumps, a round trip apart, and a pace saves up only 52 ms. Credit comes in lumps too.
2. **The pace gave way twice.** A late crowd's room was multiplied by the cap for phones. So readers of one channel were held to 350 entries a second where readers of all eight, just as late, would have had 1,000.

## The changes

The highest pile with a paced group *lags* once it has 1,024 edits. It then has the first turn of every round, and a window of its own, as large as the common one. It still needs the node's credit, and keeps to its shard's room and its pace.
It is charged together with the next pile, so it cannot shut the others out. The cap for phones is now a second bound, and no longer a factor.

One run changed its way every two seconds, so that all four ways met the same machine. Each row has 22 or 23 seconds, in all of which over 6,000 of the hot group's edits were waiting.

| | The hot group's backlog, edits a second | Its pace | All backlog | Held by: the pace, % | The shard's room | The window | Credit | Other piles |
|---|---|---|---|---|---|---|---|---|
| Before | 682 | 1,596 | 16,174 | 13 | 3 | 35 | 32 | 15 |
| A window of its own | 1,927 | 2,364 | 18,592 | 70 | 14 | 0 | 11 | 2 |
| The cap as a bound | 1,221 | 3,095 | 18,160 | 11 | 5 | 28 | 38 | 15 |
| **Both** | 2,696 | 2,961 | 17,357 | 58 | 23 | 0 | 11 | 5 |

The group used about 40% of its pace without the window, and 82 to 91% with it. The pace itself follows the readers, whose lateness here was mostly the machine's, so that column is noisy.
That run's delays say nothing of what live edits pay. Two small mends came after it: the charge, and that a full window of its own lets the window grow.

A second such run, with seed 903 and those mends, had cores to spare and a disk that others had filled: a node synced its texts about once a second, and live edits waited 1.1 to 1.4 s on the nodes at the median, in all four ways.
The pace stayed at 3,500, and the hot group passed 1,135 and 1,367 edits a second without its window, and 2,891 and 3,140 with it. The last of these also had twice the shard's room, which still held it for 20% of the time, so we left that alone.
**Part of that gain was a bug.** A gate takes no more runs while a window of edits waits for the texts of revisions, and the lagging pile passed that bound too. It now keeps to it. Neither run drained in its time. The first had the bug too, on a disk that synced over 100 times a second.

A third run, with seed 904 and that mend, had quiet cores and a quiet disk. We cut it 54 s into the storm, so 109,410 edits had no verdict. Each row has 13 or 14 seconds, from the time in which servers waited for turns.
The pace stayed at 3,500, and rejected edits use none of it. Half of the second row's seconds had twice the shard's room.

| | The hot group's backlog, edits a second | Held by: the pace, % | Credit | Live edits on the nodes: p50; p99, ms |
|---|---|---|---|---|
| Without its own window and first turn | 3,017 | 38 to 51 | 39 to 50 | 13 to 14; 32 to 34 |
| **With them** | 3,900 | 89 to 90 | 8 | 13 to 14; 29 to 32 |

So on a host that is not late the gain is 29%, and live edits showed no cost. The other groups were through in about 45 s, and the rest of the tail was the cap for phones. The worst day itself and the whole network have not been run with these changes.

| Left on paper | Why |
|---|---|
| Letting a pace save up more | Readers would get the backlog in larger lumps, and live edits stand behind those. |
| No window for any paced group | One reader of one channel makes a group paced, so on the whole network most large groups are. |
| Letting the pile draw on the account of retractions | It would take their credit in the storm's first seconds, and credit held it for only 11% of the time. |

## By itself, at full size

These are three runs each of `worst-day`, made alternately on a quiet machine with the seeds 784021 to 784023. The later commit has only this change, before its last mend.

| | `05348bcc` | `4be0dc75` |
|---|---|---|
| Time that the machine's host stole, s | 166, 35, 1 | 6, 3, 1 |
| The storm drained, s | 96, 93, 77 | 91, 82, 71 |
| Hot group visible in the storm, ms at p99 | 227, 186, 212 | 179, 180, 191 |
| Saved in the storm | 105, 119, 96 | 109, 110, 119 |
| Checks met, of 16 | 10, 11, 12 | 11, 11, 12 |

Each pair drained 5 to 11 s sooner. But the ranges overlap, and the older commit lost more to steal in two pairs, so the gain is likely and not shown.

## Wrong guesses

- We expected the order in which a returning server sends its groups' runs to matter. It did not: from the storm's fifth second on, the nodes held over 9,000 of the hot group's edits, by the means of five seconds.
- We first blamed the 128 edits that a hot shard takes from a node at once. They held the group for 3% of the time. They are next, at 23%.

## The 96 edits without a verdict

Run 783104 of the whole network ended with 96 submissions unanswered. We found no sign that they were stuck: the run's time was up.
The paced backlog ended in second 175, and in the next four the host still saved 659, 307, 470 and 434 edits, as the last servers sent the rest of theirs. The report counts seven edits of one server without any verdict, so the other 89 were copies that servers carried for each other.

Those servers had been held up by their own runs for the hot group. A run that waits for a pace is meant to use no credit. But once a sender's turn has ended, its client begins no message until it has room for 256 edits or has nothing unanswered.
We read that in the code, and it fits the counts: in that tail clients still sent 4,700 edits a second, and the host saved 5,900 where the hot group's pace allows 3,500. It delays a server's other groups, and not the end of its drain, so we left it.

## One phone still caps its group

While any reader takes only some channels, its group's backlog keeps to 3,500 entries a second, so the whole network's 259,000 need 74 s. We looked for a design that drains in 60 s and keeps a phone's posts within 500 ms, and built none.
[A phone of 1.6 Mbit/s](resting.md#phones) has a p99 of 498 ms at that pace, and the drain needs at least 4,300.

| Design | Why not |
|---|---|
| Raise the pace until a reader is late | A reader says how far it is once in three seconds. At 7,000 a second a phone would by then be most of a second behind. One phone also cannot be told from the jitter of one reader in 5,000. |
| Have the relay measure each line | A reader of one channel is sent about 2 KB at a time, which shows nothing of a line's speed. A proxy would hide it too. |
| Have readers say that their lines are wide | It would pass the workload, whose audience has no phone. A real audience of 5,000 has one, and would gain nothing. |
| Give backlog what the live event leaves of a phone's line | That doubles the pace of a quiet group, and does nothing during the event. |
| **Send a reader who is behind no texts of old posts** | This is the one that would work. An entry takes 35 bytes without its text and 140 with, so by arithmetic a phone would get less at 10,000 a second than it does now. Its client would have to ask for those texts only when they come on screen, where today it asks for every one that is missing. That changes the protocol, and what `visible_ms` times. |

The cap is not yet what limits that network. Its other groups' backlog took over 100 s in the best run.
