# Moderation that a paired device sent went two edits to a round trip

- **Found by** a model testing the day's fixes to the outbox. [An earlier fix](author-passes-abandoned-link.md) caused it.
- **How it showed.** A laptop queued 400 hidings, and its paired phone reached the host first, over a round trip of 300 ms. After 10 s, 340 were left, and a new ban on the phone waited behind them.
- **Cause.** Every link of another device's chain counted as one that may come early. So each edit waited for the verdict on the second before it, and each verdict had the order planned anew.
- **Fix.** A link does not count if it is queued behind its `after`, in a queue of the same kind and under the same key. The 400 hidings then took 2.2 s.
- **Tests:** client `order::devices::another_devices_chain_of_moderation_takes_few_round_trips`, and `such_a_chain_keeps_its_order_past_an_abandoned_link_however_it_is_handed_in`.
- **Cost.** A chain that changes its kind or key waits one round trip at each change.
