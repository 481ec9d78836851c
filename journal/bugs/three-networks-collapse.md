# Relays send their work round nine late nodes without end

**The loop is gone:** [relays now follow the leads](../relays-follow-leads.md), which gives the fix, its tests and its cost. That has not been run at full size, where earlier patches ended the standstill and still left retractions late.
The rest of this page is as it was written before that.

## What happened

`three-networks` ran on nine nodes and 27 relays, each on a machine of its own, with seed 784202. It collapsed in the storm's first seconds, 18 s before the first fault. From second 30 to 55 it never saved more than about 800 edits a second, of 13,500 live ones offered.
Each copy passed 2 of 18 checks. About 240 retractions in each were not hidden within 30 s, and about two million edits in each had no verdict when the run ended. The texts were not checked. One network on three nodes held with the same program.

## What is known

These are rates a second, summed over the relays or the nodes. The storm begins at second 20. Nodes often gave no counts for several seconds and then gave them together, so theirs are rough. Their logs and profiles were lost.

| Seconds | 14-20 | 20 | 21 | 22 | 23-25 | 25-30 | 30-35 |
|---|---|---|---|---|---|---|---|
| Relays: `upstreams_shunned` | 2 | 37 | 203 | 208 | 126 | 157 | 151 |
| `guests_moved` | 39 | 3,643 | 49,640 | 81,222 | 66,714 | 74,212 | 112,609 |
| `upstream_calls.first` | 10,878 | 20,927 | 21,267 | 12,165 | 6,355 | 6,004 | 5,728 |
| `upstream_calls.next_upstream` | 21 | 2,023 | 42,408 | 79,721 | 42,244 | 38,711 | 43,942 |
| MB sent to nodes | 32 | 169 | 349 | 474 | 356 | 267 | 249 |
| `upstream_links_ended` | 0 | 0 | 0 | 0 | 4 | 91 | 122 |
| `upstream_probes_given_up` | 17 | 2 | 13 | 16 | 16 | 5,139 | 9,987 |
| Nodes: `asked.new_guest` | 2,583 | 48,824 | 8,384 | 18,433 | 11,906 | 12,332 | 14,207 |
| `asked.seen` | 581 | 22,197 | 15,454 | 22,637 | 35,287 | 43,778 | 46,802 |
| `asked.follow` | 222 | 8,997 | 6,940 | 8,091 | 13,230 | 13,900 | 15,651 |
| `edits_turned_away.sender_gone` | 2 | 76 | 11 | 207 | 226 | 3,324 | 31,317 |

- **The host was late before the storm.** Two copies' hot groups had a median of 2 to 3 s in seconds 2 to 12. Relays told clients `#late` 119,000 times a second just before the storm, against 400 in the calm of the run that held. The nodes' own threads had about two cores in both runs.
- **Shunning comes first.** Guests and calls begin to move in second 21. Links end and probes are given up only from second 25, so those did not start it.
- **Each call then went to about eight nodes.** Nodes also passed on eight times as many calls as before, which they do for groups that they do not hold.
- Relays moved guests 5.0 million times, and nodes counted 1.8 million new guests.

## What is inferred, from the code

1. The storm's first second brings 49,000 guests to nodes that have nothing to spare, and their pongs come late.
2. A relay shuns a node after 0.3 to 2.4 s of silence on any link but the bulk one, on a failed dial, or when the node says `#slow`. The counts do not tell these apart.
3. It moves each guest that awaits an answer, each call and each watched feed, if *any* other node is not shunned. A shun for silence ends 0.2 s after the node speaks, so among nine there is nearly always one. Nothing limits how often a guest moves.
4. A guest that moves sends its proofs and unanswered runs again, and at a new home its offers. The old node still reads the first copies, and turns away the backlog among them.
5. A shun counts as a fault for 10 s. Once all nodes have one, reads no longer prefer a group's replicas, and two times in three reach a node that must ask another.
6. All that makes the nodes later, which leads back to 2.

We guessed that the heart of it was [writes held for their proofs](live-edits-leave-their-replicas.md) at nodes with no replica. No count shows that wait, so it is neither shown nor ruled out. The patch does not touch it.
We do not know why the hot groups were late in the calm. One node proposed 7,400 edits a second, so two of them may have shared a leader.

## The last changes before the release

No change in `05348bcc..3badab6b` touches the rules in 2 to 5. **This is from reading: the older program was not run.**
`c171179c` only keeps links open longer. `9df12e07` adds any halt to a reply that was already awaited. `e37bbff5` serves a relay's writers on threads of their own, which could make their moves quicker. `de115b5b`, `8b39e7e3` and `4be0dc75` change the order and pace of a node's work, and we did not examine their part in its lateness.

## The fix to try

**While more than half of a relay's nodes, and at least three, have been late in the last 10 s, lateness is no reason to leave any.** Silence, `#slow` and a failed dial then shun no node. A silent link lasts up to 21 s, an unanswered probe moves no feed, and reads keep to replicas.
A node is still left if its link closes, if it says that it is cut off, or if its machine accepts no connection.

In the trial, nine nodes behind four relays were squeezed onto one core for 27 s of a storm. There was one run of each, on a crowded machine.

| Totals | `3badab6b` | The rule for silence and slow dials only | The patch |
|---|---|---|---|
| Guests moved | 17,862 | 37,744 | 1,258 |
| Calls tried at another node | 40,585 | 36,722 | 2,692 |
| Probes given up | 13,997 | 7,918 | 27 |
| Links ended | 276 | 184 | 0 |
| Proofs shown to nodes | 96,342 | 107,464 | 23,073 |
| Edits turned away as `sender_gone` | 84,440 | 229,489 | 4,244 |
| Edits saved in seconds 4 to 30 | 1,417 | 2,009 | 17,071 |
| Retractions not hidden within 30 s | 2 | 0 | 0 |
| Edits with no verdict 15 s after the load | 106,882 | 105,100 | 71,416 |

All three fail the workload, which is far too much for one core. The first form of the rule gained nothing, so `#slow` or failed dials were enough to keep the loop going.
An earlier pair of runs, in which nodes, relays and clients all shared six cores, moved no guest with or without that first form. Both failed too. The loop seems to need relays that have time to spare.

## What is left

- [At full size](../whole-network.md#it-ends-the-standstill-and-is-not-enough) the patch ends the standstill, but `three-networks` still breaks both promises.
- It has one unit test, which was run only on the first form. No process test or fault test was run with it.
- While the host is late, a node that freezes or has a hung disk keeps its guests for 21 s or longer. A relay that is over 0.3 s from most of its nodes may take the host to be always late.
- Nodes read from each other by the same rules, and the patch leaves those alone.
