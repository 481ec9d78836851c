# What feeding relays costs, and the promises that the whole network missed

[The last run on separate machines](whole-network.md#it-no-longer-collapses-and-is-still-not-carried) left 81,652 views unsettled, took 45 s to erase a text at p99, and made 25,000 dials for servers that had not failed. A node spent 0.89 cores on sockets and feeds.

## Views that did not settle

The storm was still draining when the run's time ended. The tool took each group's head at that moment, and gave the views no time to reach it, though a server polls only every 7.5 s.
All the erasures that "had not ended" were of the last six seconds. So both figures say only that the storm did not drain.

## Erasures of 45 s

In the hot group, p99 was 47 s for every retraction of seconds 0 to 72, and then fell to nothing by second 120. That is a few servers which came online at about 72 s, and had no news for 47 s. The report does not say why. We found three ways, and cannot tell which it was.

| Way | Evidence | Change |
|---|---|---|
| The tool ran its idle servers last, and measured that wait nowhere. | On four full cores, 6,786 turns waited over 5 s. The slowest erasure took 32 s, with 1,054 dials for overdue groups, while the tool's own figure for its lag was far lower. | The tool now shares the thread evenly, and reports `turn_lag_ms`. |
| A server with a backlog let a busy relay put off its greeting for 55 s. | The slowest erasure was 56 s, and 3,354 callers left while they waited. | [It waits for 8 s at most.](bugs/put-off-server-kept-texts.md) |
| A relay's digest held 80 s of the hot group, or 40 s in the storm. A server that was away for longer heard nothing until a node had signed a summary of the gap. | The mean absence is 60 s, and a node's readers waited for a core eight times as long as they ran. | The digest holds ten minutes, up to 524,288 items. |

The hot group is set aside on such servers, so they held none of its texts. A [search index](bugs/index-kept-doubted-words.md) could, and now goes with the view's texts.
Our first thought was to count the wait for a greeting towards the 26 s. But a frozen host accepts connections too, and texts are meant to outlast that.

## Dials

| Dials in that run | Cause | Change |
|---|---|---|
| 13,049 lagging, of which 7,748 moved | Lag came and went on every relay, so one was always clearly quicker than another. | The relay that lags states its least lag of the last 4 s, and the other its most. After eight readers were told in vain, one is told every 2 s, and not every 250 ms. |
| 11,846 silent | Each frame counted as a timely answer, and so cancelled `#late`. A crowd's reader then dialled after 100 ms of silence. | `#late` holds for 5 s, unless an edit or a head is awaited. |

In the model of `feed/lag.rs`, two equally busy relays now tell 40 readers in 30 s, where they told 240.

Relays made work of slowness too. On four full cores, 28 brief silences of nodes moved 13,000 feeds, each with a follow and a header to check. An unwatched feed now stays until its link ends or a probe fails.
And a feed whose frames came over 100 ms after its head was probed by itself. That head now counts once the frames come.

## The cost of feeds

The busiest node's profile had 0.21 cores in pumps, 0.06 in rounds of polls, 0.04 in a scan of every feed's audience twenty times a second, and about 0.2 in taking and writing messages. Frames were encoded once for all relays already.

**With eight relays, every group counted as a crowd of 62,** since each relay past the second counts as nine readers. So all 3,000 had their backlog paced, and were listed to the other nodes twice a second.
Each busy one also added 62 to the node's busy audience, by which all frames are spaced. By arithmetic, a thousand of them put the hot group's frames 39 ms apart.

Now a relay's poll lists the groups that are watched there. Any other is no audience, and is sealed only for a round, a probe, a retraction or 64 entries. All relays' polls share a round. A node's idle feed wakes every 8 s and not every second, and the scan passes over it.
On a relay, a withdrawal no longer searches all fetched texts, and old frames are not reviewed. Those two took about 0.04 cores.

### What that gained

**On one machine the gain is small, and with eight relays we could not show one in CPU.** These are single runs of a cut-down `half-on-two-cores`, on four cores of a crowded machine: 1,500 groups, 3,000 servers, 110 live edits a second and 60 returning servers, for 40 s.
"After" also has others' changes to what relays ask of nodes, so the rows on messages are mostly theirs. Four relays were not run.

| | 2 relays: before | After | 8 relays: before | After |
|---|---|---|---|---|
| The nodes' `clients` threads, s | 19.1 | 14.7 | 21.5 | 22.1 |
| The relays' `relay` threads, s | 12.8 | 13.1 | 28.4 | 31.9 |
| Confirmations by a majority | 20,445 | 14,630 | 65,080 | 44,410 |
| Signatures of heads | 1,609 | 1,405 | 3,221 | 2,242 |
| `#locate` | 638 | 1 | 2,543 | 13 |
| An idle server's bytes a second, p90 | 6,353 | 6,791 | 6,591 | 6,443 |

Threads waited twice as long for a core in the last run as in the one before it. With only the changes above, a pair of profiles with eight relays gave these cores, for three nodes together.

| | Pumps | Rounds | The scan of audiences | Connections |
|---|---|---|---|---|
| Before | 0.049 | 0.042 | 0.019 | 0.094 |
| After | 0.038 | 0.035 | 0.005 | 0.105 |

A heavier pair, with 5,000 servers and 200 returning, filled the four cores. There the first version was worse: the nodes took 30 s of CPU each and not 27, and the hot group's p99 was 1.5 s and not 0.7. That is the run in which 13,000 feeds moved.
We had expected sealing to dominate. But most groups have under one edit a second, so a frame for each round is still a frame for each edit.

A node's gathering of 250 ms [did harm on separate machines](bugs/late-poll-confirmed-nothing.md), and is now 100 ms.

## On separate machines

These are single runs of `whole-network`, each on other machines and with everybody's changes, the load tool's too. The second collapsed, [partly by these](bugs/late-poll-confirmed-nothing.md). In the third, the nodes lost 12 to 27% of their time to their hosts.

| | `a733125f` | Seed 783101 | Seed 783102 |
|---|---|---|---|
| Erasing in the hot group, s: p99; slowest | 45; 56 | Not read | 19; **34** |
| The slowest everyday erasure, s | 31 | Never | 28 |
| Dials: lagging; silent; overdue | 13,049; 11,846; 189 | 5,074; 17,071; 22,567 | 1,621; 1,955; 0 |
| Relays' probes that were given up | 1,305 | 280,923 | 1,045 |
| Views that did not settle, the storm being undrained | 81,652 | 87,350 | 79,117 |

Two things stand out in the last, and neither is fixed.

- **A relay's round goes at the pace of its slowest node,** and rounds do not overlap. A node got 3 to 11 polls a second under load, where 16 are due. That is the likeliest reason why notice still took 20 s at p99. A poll should wait only for the links of its own groups, and each link should have its own rounds.
- **Most groups seem to be sealed on all three nodes.** In calm they sealed 1,600 to 2,600 frames a second, for 500 everyday edits and one hot group. A feed stays at any node that holds its group, so relays drift apart with each failover. Moving quiet feeds back to their shard's reader, a few a second, might save 0.1 cores on each node.

## What was not built

| Idea | Why not |
|---|---|
| One pump for all of a node's feeds | The pumps' time is in reading texts, signing and indexing each frame. A wake-up is a small part, and an unwatched feed now has few. |
| A tree of heads that is kept between rounds, with only its changes sent | It would make a round's cost follow the groups that changed. But fresh salts are what hides a private group's activity from a neighbouring leaf's reader. After sharing rounds, it could save about 0.04 cores. |
| Digests in place of frames for a relay | A group that rests still needs its frames. It would help only where all clients have set a group aside, [which steering makes rare](steering.md#what-is-not-done). |
