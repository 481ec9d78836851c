# A late node made relays move every guest

## What happened

In a run of the whole network on separate machines, at `419670cc`, eight relays moved guests 320,000 times. One node was killed, once. The nodes were asked for 391,000 new guests and 281,000 holds.
A second run, at `677864d1` on quieter machines, had 87,000 moves. The counts do not say how many of those guests were writing.

## Why

When a node was silent or said that it was slow, a relay sent away every guest on its live link at once, and every guest on its bulk link after a second. Most await nothing, and have a home only for their offers of texts.
Each cost the late node a farewell, and another node a new guest and a hold. So one node's lateness made work for all.

## The fix

A link knows which of its guests await an answer or a pong, and only those leave a late node. A home that stayed moves just before it is given backlog. Live edits choose their link afresh anyway.

All guests still move in three cases, since a text that is not cached can be fetched only through the node that has its owner's offer.

- The link ends, as it does after three seconds if the node is silent on every link.
- The node says that it is cut off.
- The node has been unfit for 30 seconds on end.

The test is `a_client_stays_at_a_late_upstream_until_it_writes`. Without the fix, its 30 idle clients and one writer made 62 moves. It asserts nothing of moves if the relay gave up a link, which a stalled machine can cause. The last two cases have no test of their own.

## What it costs, and what is left

An uncached text whose owner's home is at a late node is now fetched as late as that node is. When a node freezes, its offers are out of reach for three seconds, where they were for about one and a half.

**We have not measured the gain at scale.** A dead node still costs the others one new guest and one hold for each of its guests, all at once.
To leave those without a home until they write would make their texts unavailable while they are connected. To avoid both, a relay would have to keep the offers and [be asked for missing texts](../what-reaches-a-node.md#options-that-lost-and-wrong-guesses).
