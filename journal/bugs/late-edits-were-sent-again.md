# Edits that were only late were handed back, and sent again

**Seen:** in the whole network's collapse, 6.9 million edits were sent for 779,000 verdicts. 3.8 million were told `no_majority` with a majority up, and 1.1 million `busy`.
Staging caused most of the first. The rest came from these, which we found by reading every timeout and refusal between the outbox and the leader.

| Lateness | What it caused | Now |
|---|---|---|
| A batch was unanswered for 5 s | `busy`, or `no_majority`, which also made a relay think the node faulty | It is kept while its shard decides older batches. |
| A shard had no leader for 0.4 s | `no_majority`, even during an election | Only if the majority cannot be heard, or another node has the leader |
| One shard answered nothing for 2 s | No sender of that gate was told that its runs wait, so all looked for another node. | They are always told. |
| A run waited 30 s for its turn, or backlog 4 minutes | `busy` | It waits. |
| A sender had shown an entry that this replica had yet to apply | `busy` every 50 ms, and `no_majority` after a second | The run waits at the gate. |
| A group had 4,096 live edits waiting | `busy` for a sender's second edit | A sender may have 16 there. |
| A leader had no room | The gate sent all that shard's batches again every 10 ms. | It offers the oldest, every 100 ms. |
| A sender's backlog waited a minute while its live edits were answered | It was never told that the backlog waits, and sent it again. | It is told every 15 s. |

We first removed the client's own resending after a minute. Two tests then failed in which an answer is lost on a connection that lasts, so it stays, as the net for that case.

**Tests:** `a_sender_who_is_ahead_of_a_late_node_is_not_told_to_send_again`, and those in `admission/progress.rs`.
