# A group's first report and its abandonment waited for each other

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** Both were queued offline, and stayed pending until someone else made a report there.
- **Cause.** Only a report founds the log of reports, and no edit is sent while its abandonment is pending.
- **Fix.** A report is sent all the same once the host has said that it has no such log. To abandon one that may be the first also retracts it, so it arrives without its text.
- **Test.** `private_logs::a_groups_first_report_can_be_abandoned`.
- **Cost.** That report's text is erased, so it cannot be sent again, and its log keeps a retracted post.
