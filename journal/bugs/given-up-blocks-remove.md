# A shard that was given up blocked every drain and removal

- **Found by** a model checking a record of clients' requests (`given-up-blocks-remove`), and by the model that wrote `give-up`.
- **How it showed.** After `give-up`, `drain` and `remove` never ended, and a new node got no shards. A founding that fell to a dead shard before that stayed pending.
- **Cause.** The balancer and the steward wanted a leader for every shard. The catalog gave out shards by their counts alone.
- **Fix.** One function says which shards count. A lost shard's placement leaves a node that is on its way out. A shard that has a leader again is taken back, so that an election
  cannot make it pass for lost. A founding names the shards that have no leader, and gets another.
- **Tests.** `hearth-server/tests/server/giving_up.rs`, and `catalog::tests::moves::shards_are_evened_out_beside_*`.
- **Left.** A founding whose shard dies after it was assigned stays pending. It may have been saved there, so another shard would give the group two logs.
  No verdict is right in both pasts that the host cannot tell apart. If the shard saved the founding and told a paired device, a rejection is false, and a new shard reuses number 1 once the disk returns.
  Having the catalog confirm each founding before anyone is told would only move that moment: a group whose shard dies just after is out of reach all the same. The founder can abandon it and found another.
  The expected failure is itself the first of those pasts: its founding is saved before the shard dies. So only `saved` could pass it. In the other past, that answer would confirm an edit that no disk has,
  and the client's proof of it would halt the host once the disk returned. Any edit that is pending as its shard loses every copy is in the same position.
  That rules out a verdict only while `give-up` can be undone. Two ways out were not built: a final answer that says "given up" and claims no verdict, and a `give-up` that shuts the disk out for good. Either would need another test.

A model testing the operator's tools also found that a disk which returned after `give-up` was taken for old (`disk-returns-after-give-up`). A node forgot where its other folders
were left off once it was ready, and `give-up` made it ready. The same mistake vouched for a copy that was in doubt. Both now wait until every shard has a leader.
The tests are the simulator's `forgetting::a_disk_that_returns_after_*` and `giving_a_shard_up_vouches_*`.

The first fix let shards be evened out onto the empty folder that stood in for that disk, and the story then lost one with that folder. A node that had the only copy of a lost shard now gets none by evening out.
