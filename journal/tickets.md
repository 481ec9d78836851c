# Coming back from a clean reboot beside a dead node

## The problem

One of three nodes is dead. A second is shut down cleanly and rebooted. Two replicas run and have every edit, but nothing was saved until `go-on --accept-loss` (`second-node-reboots-beside-dead-one`). The node cannot tell its disk from an
[image](bugs/whole-machine-goes-back.md), and a mark of a clean stop would be in the image too. So the proof must lie on another machine.

## The rule

B stops while a shard needs it for a majority. The other nodes that it hears are the *holders*, and the rest are *absent*. The code is `consensus/ticket.rs`.

1. B asks each holder for a random number, and names all the holders. A holder keeps its number in memory, for ten minutes by its own clocks.
2. B stores the numbers in one job of its log, and starts no job after that. It confirms no directive or revocation from then on.
3. A start from a disk with a ticket takes no part, and confirms nothing, until a holder has answered or ten minutes have passed. It shows each holder its number, with a random *claim*.
4. A holder grants one claim, and only if it has heard no other start of B, and no node but the holders.
5. If all grant it, B keeps its Raft identities. Otherwise it goes on as it did before tickets.

## The safety argument

A start that all holders grant has all that B ever acknowledged.

- The stopping run acknowledges only what it has synced, and the ticket is its last write. So any disk with the ticket has all of that.
- Take another start from a disk with the ticket. If a holder answered it, that holder refuses this start. If it waited ten minutes, the numbers have lapsed, since they were drawn before the ticket was stored.
- Take another start from an older image or an empty folder. It has new identities. No holder heard it or any of the absent, so it spoke only with the absent. B leaves a ticket only if they are a minority of every shard and of the catalog. So they could not give it a vote, nor save a revocation or a directive for it to confirm.
- A holder cannot go back to an unused number, since it has that only in memory.

## The price, which no design avoids

A ticket hands B's vote to the holders. If A and an image of B may be a majority without asking C, then B and C must not be one without asking A, or letting time pass. A cannot tell "B is rebooting" from "I am cut off, and B and C go on".
So even a mere restart of B's process waits, if C has returned and A is silent. Before, it never did. Three things keep that rare and short.

- No ticket is left while every shard could do without B.
- None is left within 30 seconds of another node's clean stop. Without that, stopping three nodes in turn and starting the first two would wait for the third.
- The ticket lapses. Ten minutes is a guess at the slowest ordinary reboot, and is also the longest wait.

## What the first draft got wrong

The [first draft](experiments/tickets/consensus.patch) had B draw the number and give it out after its sync. It was not landed, for four open cases.

| Case | Now |
|---|---|
| An older image or an empty folder starts while the holders are cut off. | Closed, by the absent being a minority. A holder must also void the ticket when it hears one of the absent, since a survey is relayed across a broken link. |
| The operator uses `go-on` or `recover` while a holder is only cut off. | The word now includes that the absent nodes are stopped, and a false one matters for ten minutes at most. To wait that time out would have made the way out useless. |
| Only the process restarts. | It waits for an answer, as above. |
| The rest of the server confirms things before the answer. | One gate in `obey`, which is asked after the store. Texts need none: no post can be saved without a holder, and the body store still takes the start for a reboot and compares. |

Reading the draft again found two more faults. A reboot, followed by a restart of the process before any answer, passed for a mere restart, so `needs_grant` is now stored. And a holder that was frozen could take a number long after
B had waited out its lapse, so the holder now draws the number before B stores it. That also made the draft's silencing of the stopping node needless: to stop writing is enough.

## What the first landed version got wrong

Its holders were only the voters of B's own shards, and this page called it closed for revocations and open for directives. Both were wrong. A test of the gate showed that a directive needs the catalog's majority, so three nodes had no such gap.
But with more nodes, those that share no shard with B could save a revocation or a directive by themselves, and count an older image of B among the nodes that have it. The disk with the ticket would then be granted without it.
So every node that B hears is now a holder, and the far ones are first asked to speak. The cost is that a large cluster leaves no ticket while a whole zone is down, since B cannot know the true voters of shards that it does not hold.

## Not chosen

- **One holder.** It is enough for starts that have the ticket, but an older image could then resume by a survey that the holder never hears of.
- **A ticket at every clean stop.** It would cover a node that dies while B reboots only if one holder's grant were enough, and then two images could each get one.

## Tests

`tests/stories/tickets.rs` in the simulator takes an image at each millisecond of a stop and a start under load (320 runs), and runs random orders of stops, images and cuts (40 seeds; 200 were run once, and `TICKET_SEEDS` runs more).
The random story first failed in its own set-up, which killed C before B had its vote back. Each rule was then switched off in turn:

| Without | Stories that fail |
|---|---|
| The grant | 5 |
| The holder's voiding | 2 |
| The lapse | 2 |
| The wait after a mere restart | 4, with the sweep and the random one |
| The stored `needs_grant` | 1 |
| The end of writing | 1 |
| A new claim after a reboot | None. The holder's [memory of B's runs](../crates/hearth-replica/src/consensus/witness.rs) or its voiding catches the image first in every story that was tried. |

`tests/e2e/last_run.rs` has a clean reboot, an image and `go-on` on real processes. The gate in `obey` has no test: it matters only for a revocation that is confirmed in the last milliseconds of a stop, or was saved before it.
