# One reboot stopped groups whose replicas all ran, and `go-on` claimed success

- **Found by** a model, with a story on five nodes.
- **How it showed.** Two voters of the catalog were dead, and a third node rebooted. No group took a write. `status` named no wait, and `go-on` said that every shard went on.
- **Cause.** A rebooted node counts in no lease until it has been told again what it may have forgotten. Only the waits of consensus were named, excused and checked. `go-on` also took a node's silence for the end of its waits.
- **Wrong guess.** That the wait was needless. The two dead nodes and the rebooted one are half of all nodes and of the catalog's voters, so they may have acknowledged a revocation that the other two never heard of.
- **Fix.** `revocations/retelling.rs` names the wait, and takes the operator's word if the disk is in doubt for no reason but a reboot. Being told again is stored, so a restart of the process does not wait anew, as it did. `go-on` counts a wait as ended only when a node says that it serves.
- **Tests.** `server/reboots.rs`, and `a_wait_has_ended_only_if_a_node_says_that_it_serves`.
