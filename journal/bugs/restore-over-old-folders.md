# A restore that was copied over the old folders came up with the old data

- **Found by** a model testing the operator's tools (`restore-over-old-folders`).
- **How it showed.** `/ready` answered 200 in epoch 1, and nothing had been restored.
- **Cause.** A node ignores the plan for founding if its write-ahead log has a cluster, and nothing tied that log to the credentials.
- **Fix.** A restore writes its epoch among every node's credentials. A node whose catalog is of an earlier one refuses to run.
- **Test.** `a_node_refuses_a_restore_that_was_copied_over_its_old_folder`.
- **Not chosen.** A mark in the data folder, which an installed node keeps elsewhere, and which no earlier release's folder has.
