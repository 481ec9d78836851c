# Four faults that were seen once

Each stood in the README with no known cause. The scripts are in [experiments/leads](../experiments/leads). They ran on a machine that was full of builds.

## A rightful member was refused, with five replicas

The first story had looked once, and had not kept the reason. This one records every answer for 40 s. Two of five nodes are 0.4 s away each way, and a third is empty.
In 7 of 12 runs the near nodes still refused her after 20 s, and in most of those until 36 to 40 s. Every refusal was `Unavailable`, so it cost time and was no wrong answer.

**Cause.** A follower's read takes a round trip to the leader, the leader's own to a majority, and perhaps one that it must wait for. That is up to 2.4 s here, and consensus refused any read after 2 s.

**Fix.** That limit now grows by three of the follower's round trips to its leader, where those are longer than a heartbeat. In 12 runs, all three nodes served her from 9 to 17 s on. One run had a refusal at 40 s, which we did not trace.

## Posts were `unavailable` after a restore, with their owners connected

Four owners stay connected through a restore, and all read five times a second. In 6 of 57 runs a fresh read called some posts `unavailable` after the last owner was back. None did so later than 0.2 s after that.
Two things are meant to take that long, and we did not tell them apart. A node remembers a miss for 250 ms, so that a crowd cannot multiply searches. And an owner gives out nothing until its disk has heard of the new epoch, and so of which bodies to withhold.
The first sighting is older than the cache that follows the log, and did not say how long it lasted. We changed nothing.
A reader could wait out a remembered miss and search again. That would hold nearly every call for a page with an absent owner for 250 ms, in the relays' few places for calls, so it was not built.

## Seeds 71164 and 33142

Each has a likely cause that was fixed later: [an edit that waited twice](../ranking.md#two-seeds-that-failed), and [a saving with no proof](saved-with-no-proof.md). Neither record was kept.
We ran each seed six times on the release build, and all twelve held. A seed does not fix the timing, so that proves neither cause.
Seeds 710001 to 710144, 711001 to 711024 and 712001 to 712024 later showed no saved edit that ended rejected in the log.
