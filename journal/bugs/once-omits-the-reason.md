# A repeated ban with a reason returned only one of its two edits

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** A bot repeated a `write` with the same `once`. The second answer lacked the edit that gives the reason.
- **Cause.** Only the first edit had the nonce by which a repeat finds them.
- **Fix.** Both have it.
- **Test.** `home::private_logs::a_repeated_ban_returns_the_edit_that_gives_its_reason_too`.
- **Cost.** None.
