# A used invite admitted again after a loss

A join that was lost, and whose author stayed away, left its invite with that use again. The owner's server witnessed joins, which helped only if it had seen the entry. The listed uses could be wrong too.

From version 7 of the rules no invite outlasts a loss. The host revokes each that survived when the seal begins, and one that returns with its proof is void. A proved join never needed its invite. Personal servers witness no more joins.

The plan was one test in `is_backed`. That would have left dead invites in the core, and a reader cannot tell which they are, since the core has neither their numbers nor a seal that has gone.
A new field in the seal's step would have made released readers compute another root. So the host makes ordinary `revokeInvite` entries, which we call sequels.

The costs:

- Moderators must make new invites after any new epoch, even on a shard that kept its majority. The rules cannot know which shards did.
- A lost join with no valid proof is now rejected if its invite survived or was proved. Before, it got in while the invite had a use left.
- An invite that returns with no valid proof counts as a new one, like any such edit.

`ranking/lapses.rs` and the counting of spent uses could not be deleted. Commands of version 6 must give the same answers when a node replays them.

The tests are `an_invite_whose_use_nobody_brings_back_admits_nobody`, which also shows the fault under version 6, and `an_invite_admits_nobody_after_a_loss_though_nobody_brings_back_its_use`.
