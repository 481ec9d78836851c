# A node that was short of disk refused the writes of every client that reconnected

- **Found by** a model checking a record of clients' requests under disk faults (`full-node-refuses-returning-client`).
- **How it showed.** A personal server that knew only that node was restarted. Its retraction then got `no_majority` for as long as the disk was low, though the other two nodes were sound.
- **Cause.** A new connection shows the host's proofs, and its writes wait until they are judged. The node judged them by its own replica, which would never come that far.
- **Fix.** A replica that lags passes them to the leader, as a node with no replica does.
- **Test.** `one_nearly_full_disk_keeps_no_client_waiting` now has such a client.
- **Cost.** One request to the leader for each proof, while the replica lags.
