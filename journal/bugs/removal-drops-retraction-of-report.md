# Removing an account dropped its pending retraction of a report

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** A member retracted a report while the host was out of reach, and the operator removed her account. The next start erased it with the retraction unsent.
- **Cause.** An account waited only for withdrawals in logs where its standing was known, and a reporter has none in the log of reports.
- **Fix.** It waits for withdrawals in every log of a group that knows the member.
- **Test.** `home::private_logs::a_removed_account_stays_until_the_retraction_of_its_report_has_a_verdict`.
- **Cost.** None.
