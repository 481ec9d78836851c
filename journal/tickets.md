# Coming back from a clean reboot beside a dead node

**This is not built into the product.** The wait remains, and `status` names it.

## The problem

One of three nodes is dead. A second is shut down cleanly and rebooted. Two replicas run and have every edit, but nothing is saved until `go-on --accept-loss`. The node cannot tell its disk from an
[image](bugs/whole-machine-goes-back.md), and a mark of a clean stop would be in the image too. So the proof must lie on another machine.

## The rule

A node B that stops while a peer is away leaves a *ticket*.

1. B stops taking part, syncs its log with a random ticket and the names of the peers that it hears, and only then gives the ticket to those *holders*. They keep it in memory.
2. A start from a disk with a ticket takes no part in anything until it has an answer. It asks each holder, with a random number for this start.
3. A holder grants the ticket to the first start that asks, and to no other. A holder that lacks the ticket, as after its own restart, says that it is void.
4. If all holders grant it, B counts as only restarted. If any says that it is void, B goes on as it does today.

## The safety argument

The claim is that a start which is granted the ticket has all that B ever acknowledged.

- All that B acknowledged before the ticket is on any disk that has the ticket, since they were synced in that order and B then fell silent.
- Suppose that another start acknowledged something later. If it ran from a disk with the ticket, it had an answer first. If that was a grant, the holder refuses this start.
  If it was a voiding, that holder has no ticket or has granted it to a third start, and so refuses this start too. One refusal is enough, since a grant needs every holder.
- A holder cannot go back to an unused ticket, since it keeps tickets only in memory. An image with its memory is beyond today's rule too.

## Where it does not hold

The second step covers only starts from a disk that has the ticket. Four cases fall outside it, or make it cost something.

| Case | What goes wrong |
|---|---|
| B starts from an empty disk, or from an image older than the ticket, while the holders are cut off. The disk with the ticket returns later. | That start never knew of the ticket. Raft is safe, since it had new identities that only a majority without B could admit. But nodes, and not identities, confirm revocations and texts, so B may have confirmed one that it now lacks. |
| The operator uses `go-on` or `recover` while the holders are cut off, and an image with the ticket returns later. | B and the holders then form a majority that lacks what B saved with the others. Today they would wait. Forbidding those commands would leave no way out when a holder is dead. |
| Only B's process restarts. | It must redeem the ticket too, or it could save edits with a returning node and leave the ticket good for an image. So it waits if the holder has gone meanwhile. Today a restart never waits. |
| The rest of the server runs before the answer. | It confirms orders, revocations and texts without asking consensus, so each of those needs a gate. |

The first and last have a likely cure: a grant restores only the Raft identities, and the node still has to be [told again](bugs/reboot-without-catalog-stops-groups.md) before it counts in a lease.
But beside a dead node that is the very wait that the ticket was meant to end. The second could be closed by a ticket that lapses after some minutes, which `go-on` and `recover` then wait out.

## Why it was not landed

The argument holds for the log, but not yet for revocations or after an operator's word. A rule that ends a wait and sometimes lets a revoked device back in is worse than the wait.

[`consensus.patch`](experiments/tickets/consensus.patch) has the rule for consensus alone, and two stories for the simulator. One takes an image at each millisecond of a stop and a start. The server never calls it.
The story of a clean reboot passes with three and five nodes. That of the images has 2,400 runs, and passes too.
