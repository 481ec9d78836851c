# A late proposal saved a revision whose text had gone

- **Found by:** a model testing the nodes. Models reading the code found the two variants below.
- **How it showed:** A node's link to the leader carried 4 kB a second, so a proposal took half a minute. The replicas had let go of its texts after 25 s. The revisions were saved, the old versions were erased, and no node had the new ones.
- **Cause:** Only the sender checked a proposal's age. It skipped even that for a run with a retraction or moderation, and did not notice a new epoch.
  Also, a replica looked at its epoch only after taking texts, so it could acknowledge some that it had just dropped.
- **Fix:** A proposal with a revision names [a time on the leader's clock](../vouching-for-revisions.md), and the leader refuses it after that, or in a later epoch. A revision that has lapsed is marked so that it cannot be saved, whatever else its run holds.
  A replica decides under the lock of its waiting texts whether it takes a shard's, and acknowledges only what it took.
- **Test:** `a_revision_that_reaches_its_leader_after_its_text_has_gone_is_not_saved`, with a plain run and one that has a retraction. No test makes the race with a new epoch.
- **Cost:** The first revision that a node sends to a leader which it has not heard from lately takes one more round trip. Proposals and their answers are a few bytes longer, in version 9 of the links.
