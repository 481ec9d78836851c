# How a leader knows that a revision's text is still kept

A revision's entry erases the version before it. So it may enter the log only while a majority still keeps its text. But a replica must let go of a text whose edit never comes, and does so after 25 s.
The sender refused to propose after 20 s, which left 5 s for the way. [A thin link took 30](bugs/late-proposal-saves-revision-without-text.md).

Only the last option was built. The others were judged by reading, and have no numbers.

| Option | Why not |
|---|---|
| A longer wait at the replicas | It only moves the limit, and rejected or lost texts stay longer. |
| The leader takes a revision only if it holds the text itself. | Its copy may be as late as the proposal, and then the only one. A leader whose disk of texts hangs would stop all revisions. |
| The leader asks the replicas again. | Every revision pays one more round trip. |
| A leader that has said "undecided" refuses older proposals from then on. | That memory is lost with the lead. A proposal can wait in a socket while the lead goes away and comes back. |
| A deadline by the cluster's time | Clocks that disagree must never refuse a write. |
| **A deadline on the leader's own steady clock** | Chosen. |

Each answer of a leader's carries a reading of its clock. The reading was made before it arrived, so a deadline that is counted from it can only be too early. The sender takes off one part in 16 of the reading's age, for a clock that is being slewed.
With no reading, or one from before a restart, the leader refuses, and its refusal brings a reading. After a second refusal the sender marks the revisions so that they cannot be saved, and the rest of the batch goes on.

A batch with a lapsed revision used to go back to all its senders. It now takes that same mark, so there is one rule for runs with and without a retraction.
