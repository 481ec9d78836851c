# A leaving overtook its author's own report

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** A member reported two posts and left. The second report waited out slow mode, the leaving went first, and the report was rejected as `not_member`. A judge also saw two reports of one device saved out of order.
- **Cause.** The client kept order within one log. And a reporter has no view of the log of reports, so did not know that it is slow.
- **Fix.** A member's orders in one group's logs are tied (`outbox/order/across.rs`). Leaving, handing over, dropping a role, and closing or limiting a channel wait for earlier edits in the private logs that they bear on. A private log's text waits for earlier edits that would take a reader from it, and is guarded by those that fail. A private log with no view counts as slow.
- **Test.** `private_logs::leaving_and_closing_wait_for_earlier_edits_in_private_logs` and `a_report_does_not_pass_its_authors_failed_ban_of_a_moderator`.
- **Cost.** Each such wait takes a round trip, since the host cannot be asked to keep this order.
