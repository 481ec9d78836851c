# A revoked device went on in the groups that its revocation had not reached

**Found by** models testing for leaks, in `revoked-joins-elsewhere`, `revocation-misses-join` and `revoke-then-import`. The device read
private groups, posted and joined new groups as the member, while `device list` said "revoked".

**The cause:** a revocation was state of one group. A personal server repeated it only at a join, or at the end of a sync.

**The fix:** each node lists every revocation that it applies, stores the list before a checkpoint, and shares it with the other nodes
(`node/revocations.rs`). It reads that key's pass as no pass, ends its private feeds, and marks its runs. The mark is in the replicated
command, so the rules reject the edit alike on every replica, and an earlier verdict still stands. A personal server now looks every second
for a group that lacks a revocation, and sends one again that overtook its join. Before a sync it asks all of the member's groups about the
other device, and not one at random.

**Tests:** `e2e/keys/revoking.rs`, `rules/revoking.rs`, `server/revoked.rs`, and stricter assertions in `e2e/keys.rs`. The last change has no test of its own.

**It costs** a look at each applied entry, a look-up for each run, call and private frame once any device is revoked, and a request between each
pair of nodes every ten seconds. A sync between a member's servers makes one call for each group.

**What was given up:** a node cannot put the revocation into another group's log, since only a member's key can sign an entry. Refusing the
run at the door would hide verdicts that it already has. The catalog would need its majority.

**Left:** [restore-forgets-revoked](restore-forgets-revoked.md) has three gaps in this fix. A node that is cut off when the revocation is saved hears of it when it is linked again.
