# A staged text expired before its edit, and staged texts had no bound

- **Found by:** models that tested the nodes and read their code.
- **How it showed:** The nodes were split for over 20 s just as a revision was proposed, and all restarted. The revision was then saved without its text. Also, revisions piled up in the memory of a node whose disk hung.
- **Cause:** A copy was erased by the clock, and only by the loop that waits for the disk.
- **Fix:** A copy goes only on its edit's verdict, a purge, or a confirmed replica's word that it is needless (`bodies/needless.rs`). No run is proposed more than 20 s after its texts were sent to be staged.
  A node refuses at once past 24 MiB of copies, or 16 MiB of requests that wait for its disk.
- **Tests:** the story `kept/staged-text-expires-before-its-edit`, and the two tests of room in `bodies/transit.rs`. No test measures a node's memory on a hung disk.
- **Cost:** A revision that gets no verdict stays on the disks for about 26 s, and for as long as its shard has no majority. A batch whose revision has waited 20 s goes back to its senders.
- **What is left:** By the code, a proposal that is held up on its way to the leader for 5 to 25 s or more can still come after its text has gone. A new epoch drops the copies of every shard.
- **Since then:** The [journal of texts](../journal-of-texts.md) has replaced staging. It keeps this rule for all texts, and a new epoch spares the shards that lost nothing. [Leaders now refuse a late proposal](late-proposal-saves-revision-without-text.md).
