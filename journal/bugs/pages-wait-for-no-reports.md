# A moderator's pages waited for a log of reports that did not exist

- **Cause.** The menu counted the unread posts of that log. Before the first report there is none, so every page said "Loading…" for ever.
- **Fix.** It counts only if the group `has_reports`, and the member holds that log.
- **Test.** `a_moderators_pages_finish_loading_before_the_first_report_and_count_it_afterwards`. Without the check, the page was still loading after 90 s.
