# Blocking someone silenced their reports

- **Found by** a model that tested real processes.
- **How it showed.** A moderator who had blocked a member got no count and no notice of that member's report.
- **Cause.** A report is a post, and was counted as unread posts are.
- **Fix.** Blocks do not apply in the log of reports.
- **Test.** `reporting.test.js`: "a blocked member's report is counted…".
- **Cost.** A blocked member can cause notices, by reporting.
