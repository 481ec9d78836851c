# A banned person can put text into the evidence

**Found by** a model reading the rules, and then shown on real processes. A banned member sent one run with a `createChannel` and a `revokeKey`. The first was rejected and the second saved.
The channel's name was then in `getLog` with `evidence`, from which exports are made. It was not in the log's entries, so no reader is shown it.

**The cause:** the evidence is the signed run, whole. A former member must be able to retract and revoke, and one saved edit keeps its run.

**Why it is not changed:** the manual has always said that such a run may hold rejected edits, and no promise is broken: no post's body gets in. The signature covers only the edits' ids, so the evidence could keep just the id of a rejected edit.
But every released auditor would refuse that, and what is stored would stay. To reject such runs whole would lose an honest retraction that was sealed with other edits, and the 32 bytes of a revoked key would still carry text.
The [strangers' allowance](banned-writes-log.md) bounds the revocations to 4 a second on a shard. The README lists it as a limit.
