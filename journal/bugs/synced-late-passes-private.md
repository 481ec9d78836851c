# Edits of two devices that synced after writing were decided in the order of arrival

- **Found by** a model testing as a member.
- **It showed** as a post that was saved ahead of an earlier change to private, and a role that stayed given.
- **Cause.** The order placed each edit when it reached the device.
- **Fix.** Edits are merged by the times in their ids, but never ahead of one that they name or follow, nor out of their own device's order. A new edit is dated after all that its device holds,
  so a wrong clock cannot reorder edits of which one knew the other (`outbox/order/merging.rs`).
- **Tests:** client `order::devices`, and e2e `pairing::random`, which runs random edits on two real paired servers.
- **Cost.** One sort of the pending edits when an older one arrives.
- **Limit.** Between edits that were written apart only the clocks can tell. An edit that was sent before the sync cannot be called back.
