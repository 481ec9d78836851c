# A member in a timeout could go on reporting

- **Found by** a model that was testing 0.3.0 on real processes.
- **What happened:** Eve flooded the moderators with reports and was timed out. Her next report was saved.
- **Cause:** The host copied a timeout only for those who read a private log, and the check of a reporter did not look at one.
- **Fix:** From version 8 of the rules, the log of reports has the timeout of everyone who has a row there, and it stops their reports.
- **Test:** `a_member_in_a_timeout_cannot_report`.
- **Cost:** One entry in that log for each such timeout.
