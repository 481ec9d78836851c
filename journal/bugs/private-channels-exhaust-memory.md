# One run of private channels took all of a node's memory

- **Found by** a model that was testing 0.3.0 on real processes.
- **What happened:** An owner made 48 private channels for a role of 20,000 in one run. The node passed 4 GiB, and did so again at each start, so no group was served again.
- **Cause:** Each channel made three entries for each holder, all in the run's command.
- **Fix:** From version 8 of the rules those entries are owed, and follow in [bounded steps](../bounded-commands.md). That page also has the other edits of this kind, and what became of folders that hold such a run.
- **Tests:** `private_logs::arrears` in the machine's tests, and `a_large_role_is_let_in_unasked_and_is_out_of_the_reports_as_soon_as_it_may_not_hide`.
- **Cost:** A large role's holders are let in over some seconds, and their reads are `Unavailable` until then. Reports wait while a large role is put out of their log. Relays ask a node about each reader of reports.
