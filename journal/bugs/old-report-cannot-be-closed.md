# `close-report` succeeded and closed nothing behind 1,000 later reports

- **Found by** a model testing on real processes.
- **How it showed.** The report stayed open. With the later ones closed, `reports` also gave an empty first page.
- **Cause.** It looked through one page of reports, open or not, and took the end of that for an absence.
- **Fix.** It goes through every page, and is `unavailable` if it finds nothing in a stale list. `list-reports` passes over pages that have no open report.
- **Test.** `private_logs::a_report_is_found_and_closed_behind_a_thousand_later_ones`.
- **Cost.** Both read the whole log if need be.
