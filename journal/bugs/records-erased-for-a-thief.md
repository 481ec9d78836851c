# A device that obeyed a stolen one did not get its records back

- **Found by** a model that was fixing retractions, from the code. It also found that a peer's retraction by a revoked key could bar a text for good.
- **It showed** on a phone that had missed a revocation, synced with the stolen device, and then heard the host reject the retraction as `key_revoked`.
  The post stood, and the phone had no record of it. A fellow member who was given the retraction, did not carry it, and whose view skipped the revocation, showed the post as unavailable for ever.
- **Cause.** A tombstone did not say what it rested on, so it could not be lifted safely, and a sync compared nothing that showed a missing record. Only a log entry or a carried edit's verdict told of a revoked key.
- **Fix.** A tombstone is firm once the host has said so. Any other is void when all its retractions are rejected as `key_revoked` (`store/records.rs`). An edit whose record is missing then differs in a sync,
  and is fetched again. The newest version is also fetched from the host, and the host is asked about the keys of retractions that only a peer has given (`owning/undoing.rs`).
- **Tests:** e2e `thieves`. One of them passed before the fix too: it guards against lifting a tombstone that a good device's retraction needs.
- **Cost.** Personal server format 9. A query every 2 s, and two calls to the host for each such key, ever more rarely.
- **Limits.** Older versions, and posts that no cache holds, return only from a device that has them. The host is asked only about someone who is still in the group.
