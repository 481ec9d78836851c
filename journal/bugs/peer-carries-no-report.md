# A peer carried no report, and no former holder's retraction

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** A member who reached the host only through the group's owner had a post carried. A report, and a retraction in a private channel whose role he had lost, stayed pending.
- **Cause.** Peers talked only about the logs that both could read.
- **Fix.** Edits for any other private log go with those of its group (`peer/private.rs`): withdrawals to any fellow member, and reports to a moderator whom their author has added.
- **Test.** `private_logs::any_peer_carries_a_former_holders_retraction_and_only_a_moderator_a_report`.
- **Cost.** A carrier learns that the member retracts a post in that log. A moderator who has lost the role unseen can be given a report. Such edits travel one hop, unless the carrier reads the log.
