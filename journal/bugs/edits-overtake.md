# A member's later edits overtook their earlier ones

**Found by** models testing the clients, in `post-overtakes-ban`, `post-overtakes-private`, `post-overtakes-revoke`, `removal-overtakes-approval`,
`leave-overtakes-moderation`, `paired-edits-overtake` and the four `slow-mode-*` stories. A banned member read the next post, a role that was taken
back stayed, and leaving got earlier edits rejected.

**The cause:** each signer had several queues with timers of their own, and `Lane::place` listed the few edits that must not overtake. It saw
only one key's lane, so neither a paired device's edits nor the root key's revocations.

**The fix:** one order for each member and group (`hearth-client/src/outbox/order`) lists what may overtake. An edit's `after` enforces one need, and
the client holds the edit back, from carriers too, for any other. Nothing new is stored.

**Tests:** `hearth-client/tests/client/order`, which includes a seeded property test, and `hearth/tests/e2e/offline/order.rs`.
The property test fails at its first seed if `Order::needs` leaves out the earlier edits that an edit does not name.

**It costs** a round trip where an edit must follow two, and a second meeting if it goes by a carrier. A live edit now waits for its author's
earlier backlog if that holds anything but posts, revisions, reactions and names, and so does a ban.
In the storm (seed 7, a release build without LTO, 32 cores of an AMD EPYC, three alternate runs), the whole drained in 38.3 to 45.2 s, against
35.6 to 42.2 s before. The median server drained in 29.6 to 34.4 s, against 18.4 to 21.3 s.

**Wrong guesses:**
- I took a chain of `after`s to be transitive. The property test showed that a retracted post was rejected without waiting, which let its
  followers pass everything before it. Under version 3 of the rules it now keeps its turn.
- The first version made a ban wait behind an ordinary edit in a suspended group, where moderation must still be saved.
- It also let an edit that synced out of order skip every hold, including the one for a ban.
