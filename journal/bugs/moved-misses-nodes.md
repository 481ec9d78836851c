# `cluster moved` reported success without reaching every node

**Found by** an end-to-end test that failed in 3 of 16 runs under load, `a_backups_file_gives_way_only_to_one_that_has_all_its_edits`.

**How it showed.** The command exited with 0, and the cluster stayed without a majority for good.

**The cause:** the node asked those in its catalog and those that it was linked to. Just after a start, a catalog that has no checkpoint is still empty, and links are still opening.
A node that was in neither list was not told, and was not named as unreached.

**The fix:** it asks every node that it knows of, which includes those in its settings. `cluster set-aside` had the same mistake.

**Test:** `a_node_that_has_no_catalog_yet_names_the_nodes_that_it_did_not_reach`.

**A wrong guess:** the test's name pointed at the backup, which had no part in it.
