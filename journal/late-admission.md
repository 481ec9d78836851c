# Late admission

## The problem

An edit can be written weeks before it reaches its group, travel by several carriers at once, and be retried across a failover. It must get
exactly one answer, the answer must be true of the group as it is then, and nothing may be dropped in silence. In a reconnect storm this has
to hold for 2.4 million edits in seconds.

We knew the traps from other systems. Checking an edit at the time it claims lets a banned member backdate (Matrix). A counter for each
client answers a restored device's new edit with "already done" (Replicache). A short memory of batches is too short for offline use
(Kafka). Forgetting failures lets a retry turn one into a success (TigerBeetle).

## What we chose

- **Decide after commit, on every replica.** Numbers are given by a pure function of the committed runs, so a failover cannot skip or reuse one.
- **Store every verdict for good, under the edit's hash.** A restored device makes new ids, and a second copy of an outbox makes the same ids.
- **Wait, and store nothing, until named edits have verdicts.** Then no carrier can reorder a join, a post and its revision. We did not park
  waiting edits on the server: that is an unbounded replicated queue that strangers can fill, and the outbox already is one.
- **Withdrawals never wait.** They put a tombstone on (author, thing). A stranger's tombstone is kept although their edit is rejected, which
  keeps strangers out of a private log without letting their post in later.

## One signature for each edit, or for a run

Both are the same code, since an edit alone is a run of one. `cargo run --release -p hearth-core --example run_cost`, three runs on a shared
Intel Xeon core while other cores compiled; signatures are checked 64 runs at a time, all with different keys:

| Edits in a run | Bytes for each edit | Seal, µs | Open, µs | Verify, µs |
|---|---|---|---|---|
| 1 | 466 | 12–18 | 1.7–2.9 | 24–37 |
| 2 | 324 | 5.1–7.8 | 1.2–1.6 | 10–14 |
| 8 | 218 | 1.5–1.6 | 1.1–1.3 | 2.7–3.3 |
| 32 | 191 | 0.5 | 1.0 | 0.8–1.0 |
| 256 | 184 | 0.2 | 0.9 | 0.2 |

With one signature each, checking alone would take three to five of six cores at 150,000 edits a second. Runs make it vanish for a backlog,
and cost a live edit nothing.

Two ways to sign a run were weighed on paper. The first used the `after` chain: verify only the last edit, whose id covers all before it.
That needs no new format, but the evidence for an edit is then its successors, which may be rejected and never logged, and an author could
put garbage in the unchecked signatures and make an audit fail. The second, which we built, signs the list of ids, and keeps the run as
evidence. Because an id does not depend on its run, an outbox can seal the same edit again in other company.

The grant travels with every run instead of once. That costs 72 bytes a run, but the node that checks signatures needs no group state, and
there is no "grant missing" answer to handle. Nodes cache checked grants.

## Skipping the duplicate look-up

Nearly every edit is new, so the look-up nearly always finds nothing. The plan was one high-water mark of creation times for each key. Reading
the storm workload showed that it would fail just when it matters: the backlog is six hours *older* than the same member's live edits, so
every queued edit would be below the mark. Each author instead has four ranges of time that cover all their decided edits; the narrowest gap
is closed when a fifth is needed. A backlog then grows a range of its own. Retractions overtake the backlog and would stretch a range over
it, so they stay outside the ranges and are always looked up. The same structure spares the tombstone look-up for posts.

## Pages that apply entries alone

A reader holds a few pages and a replica holds all. Giving `apply` a view of "the state" would have needed a second, partial `apply` for
readers. So `decide` resolves everything into the entry (places, member numbers, even which page lists a reaction), and each page applies an
entry with no other page in sight. The cost is a few bytes in each entry.

A post's mutable half (retracted, hidden, revision, reactions) has a page of its own. With targets drawn by a skew of 1 over tens of millions
of posts, about half of all reactions land on posts older than the newest 5,000, and would each rewrite a whole page of 64 wrappers.
