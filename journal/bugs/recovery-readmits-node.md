# A recovery gave the new signing key to a removed node

- **Found by** models testing recovery and the operator's tools (`recovery-readmits-node`, `remedy-keeps-stolen-key`).
- **How it showed.** A stolen node was removed, and the key replaced, while the later survivor was down. `recover` then asked for the stolen node, and handed it the key.
- **Cause.** A removal was only in the catalog's log, whose end a disaster takes.
- **Fix.** A completed removal is an order. It names the cluster by its authority's certificate, since a restore numbers its nodes from 1 again. Every node writes it among its credentials,
  and `remove` writes it on the operator's machine. Links, the key and the recovery's plan all go by the orders, which are united before any node is asked what it holds.
- **Test.** `a_removal_outlasts_a_recovery_from_a_node_that_had_missed_it`.
- **Cost.** `remove` fails, with the node removed, if it can write the order nowhere.
