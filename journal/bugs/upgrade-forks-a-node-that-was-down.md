# A node that caught up after an upgrade stored another state

**Found by** a model testing the core on real processes. An invite returned under release 56c5a26 while one node was down. That node applied the command with the new program,
and later saved a join that the other two rejected.

**The cause:** since version 3 of the rules a returning invite stores a trail, and no version guarded that. Version 5 reads the trail.

**The fix:** the trail is stored from version 3 on. Version 6 ignores one that version 2 placed, since only some replicas of a release can have it.
Reading the changes to the rules and the store between the releases showed three more with no guard. Each now does under version 2 what 56c5a26 did:

- A founding that came with its proof waited.
- A trail had three fields.
- A returning reply whose parent is void was packed without its parent. That spoils the run's evidence, but the other replicas hold those bytes, and mending and backups compare them.

**Tests:** `each_released_version_of_the_rules_decides_and_stores_what_its_release_did` holds seeded histories against fingerprints that the four releases' own code made.
They cover verdicts, entries, pages, authors, tombstones and memos. CI tries 50 histories for each release, and one run of 3,000 for each found no difference.
See also `an_invite_that_returned_under_version_2_counts_the_same_with_a_trail_and_without`, and the store's `log/record.rs`.

**Cost:** someone whose removal has returned cannot join with an invite that returned under 56c5a26. They need a new one.

**What is left.** The fingerprints do not cover the bytes of the log's file, or resets of time. Those were compared only by reading.
