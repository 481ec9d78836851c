# A leaving passed a queued post, once a paired device had unchained the edit between them

- **Found by** a model that tested [unchaining by another device](another-devices-chain.md).
- **It showed** as a post to a slow channel that was rejected as `not_member`, though it was written before the leaving.
- **Cause.** A device trusted its own chain, since only it could free a link. That stopped being so. Only carriers' copies were guarded against a link that is decided early.
- **Fix.** What a carrier may not be given is not sent either. One rule now serves both (`outbox/order/plan.rs`).
- **Test:** client `order::devices::leaving_waits_for_a_slow_post_though_another_device_has_unchained_the_link_between`.
- **Cost.** One more round trip in a queue, at the second edit behind a join, at a leaving, and at each edit that sets what an earlier one set, unless that is its `after` and the first of them. What is chained behind it waits too.
