# A private post passed its author's failed ban

- **Found by** a model that was testing 0.3.0 on real processes.
- **What happened:** A moderator banned Eve on a laptop and then wrote to a private channel on a phone. The ban was rejected, the post was saved, and Eve read it.
- **Cause:** The host kept an author's failures for each log, and the ban had failed in the group's.
- **Fix:** From version 8 of the rules, a private log's texts [answer to the group's guards](../private-closings.md). So do reports. The failed taking of a role, or of `hide` from one, counts too.
- **Tests:** `private_logs::guards` in the machine's tests.
- **Cost:** Three more memos are read for each run in a private log. A device that had heard of a failure only from another device had one text rejected in each log that the target reads, until [a later fix](known-failure-rejects-private-post.md).
