# A node whose attachment cache was emptied never filled it again

- **Found by** a model checking its record of clients' requests against the promises.
- **How it showed.** `bodies/parts` was a link to a disk of its own. Each node in turn got an empty one, with the cluster at rest in between. The copies of a file went 2, 1, 0.
- **Cause.** The marks that say that a shard's cache is filled lie in `bodies/`, and outlasted the folder of attachments.
- **Fix.** A node puts the file `in-use` in that folder. If it starts without one, it first removes every mark, and so copies what it lacks from the other replicas (`bodies/debts.rs`).
- **Test:** `damage::a_node_that_has_lost_only_its_attachments_copies_them_again`.
- **Cost.** The first start after an upgrade goes through each shard's log once, and the cluster is not at rest until then.
- **Left.** The marks also outlast the loss of one shard's folder, of a cache file's damaged end, and of writes that a power cut took. That was read in the code, and no fix was tried.
