# An upload was confirmed while it was only in the nodes' memory

- **Found by** a model testing the fix that confirms an upload only once it is stored. The build before it has the bug too.
- **How it showed.** All nodes were killed 0.1 s after an upload, or had full disks for 5 s. The file was then on no node, and its owner, though online, never uploaded it again.
- **Cause.** A replica said `Stored` once the bytes were queued, and the cache wrote them up to 0.5 s later. A failed write dropped the whole file that it was adding to.
- **Fix.** A replica answers a share with a receipt, and is then asked to persist it (`bodies/persist.rs`). It says `Stored` only if its shelf is written and synced, and has lost nothing since the receipt.
  The reply waits for two such answers, or for one if the rest are away. A disk that fails, or takes over 5 s, counts as away. A failed write cuts off only what it was to add.
  A reply that holds bodies is made again after the wait.
- **What failed first.** One attempt wrote the bytes before answering the share itself. A tester found four faults in it, and it was left out. The tester's four stories pass with this fix.

  | Fault of the first attempt | Why this fix lacks it |
  |---|---|
  | Each try of an upload that did not fit dropped the newest file, with other members' confirmed parts. | The file is cut back, not dropped. |
  | A hung cache disk on the uploader's node kept the file from the two sound replicas. | Any two disks are enough. |
  | A hung cache disk on another replica slowed every upload to 30 kB/s. | The pace is set by the receipts, which need no disk. |
  | One lock for all shelves held an owner's read, which then gave a text that had been retracted meanwhile. | Each shelf has its own turn, the wait has an end, and the reply is made again. |

- **Tests.** `offers::an_offer_is_in_the_files_of_two_replicas_by_the_time_that_it_is_confirmed`, and in `hearth-store` `a_failed_write_costs_only_*`, `a_body_is_not_called_safe_*` and `a_body_that_is_called_safe_*`.
  Each failed with its part of the fix taken out. The stories `killed-after-upload` and `full-disk-confirms-upload` passed, and are removed. The other two tests of `offers` have their cases.
  Making the reply again was checked only by a story with a hung disk, which needs a preloaded library and is not in the suite.
- **Cost.** Each portion of an upload, and each call for nothing but one's own bodies, takes one more round trip between nodes and a sync of the cache. The second kind is answered twice over.
  While no replica can write, an upload stays at the first portion that does not fit, and its readers get it from its owner. Edits do not pass this way.
  No version changes: a share says whether its sender takes receipts, and uploads went through both kinds of node in a cluster with one node of 8ead677.
- **Left.** With one replica dead and another's disk hung, each portion takes 5 s.
