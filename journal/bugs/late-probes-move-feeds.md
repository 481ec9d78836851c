# A late host made relays move their feeds to and fro

## What happened

In a run of the whole network on separate machines, at `419670cc`, confirmations took seconds from the storm's start. From second 50 to the end, relays and nodes gave up about 2,000 probes a second.
The nodes were asked for 340,000 follows and 530,000 probes, and were shown 1.7 million headers. Relays' clients had asked for 190,000 follows.

## Why

A feed that rounds of polls had not confirmed for 8 seconds sent a probe of its own, and there were 24,000 feeds. A probe that got no answer in time ended the subscription, even if the node had said that the whole host was late.
The feed then followed another node, which was as late. It forgot what it knew of its readers' proofs, and showed its last header every second until that was confirmed. So slowness made work, which kept the host slow.

## The fix

- A feed stays with an upstream that says `#late`, unless a crowd is watching or it has been unconfirmed for 25 seconds.
- A feed that nobody watches probes only with a try from its upstream's store, which failures use up. Otherwise it joins the next round of polls, which costs one question for all.
- The header is shown again after 1, 2, 4 and 8 seconds, and then every 15.

The test is `a_relay_keeps_its_feed_at_a_node_that_is_only_late`. With the first rule taken out it had not passed after a minute, where it takes seconds. The store has only a unit test, and the third rule has none. This loop was one of several in that run, and we do not know what the fix gains by itself.
