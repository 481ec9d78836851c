# With one replica, `recover` could not run after a reboot while a node was gone

- **Found by** a model testing the operator's tools.
- **How it showed.** `recover --without 2` always said that node 1 did not answer. Only `go-on` helped, which stays in the old epoch.
- **Cause.** A node gave its inventory only once it had [heard every other](image-from-one-replica-trusts-itself.md), and `--without` did not reach that wait.
- **Fix.** It gives its inventory three seconds after its start at the latest. The recovery's last step ends the wait.
- **Test.** `a_shards_only_replica_is_recovered_after_a_reboot_without_a_node_that_is_gone`.
- **Cost.** None.
