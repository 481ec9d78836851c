# A paired device could not free another's edit from its `after`

- **Found by** a model that was fixing the order, and by a model testing as a member (about-blocks-ban).
- **It showed** as a phone's bans and posts that waited for the laptop's slow post or mistyped edit, while the laptop slept.
- **Cause.** Only the key that signed an edit can unchain it. The laptop's ban or private profile was chained to the edit that waited, and everything needs those.
- **Fix.** A device gives its paired devices that signature with each pending edit. The host's rule is unchanged, and no fellow member gets the signature.
- **Tests:** client `order::devices`. The property test in `order/random.rs` has lost its allowance for another device's edits.
- **Cost.** One signature, and its check, for each chained pending edit in a sync.
- **Not chosen.** To let any device of the member's sign it, since a revoked one could then free a post from its ban. To exempt a change of the About, since a real ban in its place waits just the same.
- **Limit.** Edits from an earlier release have no such signature. An export [lacked it too](imported-ban-waits.md).
