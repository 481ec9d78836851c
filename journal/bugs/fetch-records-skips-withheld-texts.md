# `fetch-records` exited with 0 while a seal withheld texts

- **Found by:** the [test of pairs](../pairs.md), in the seeds 2125 and 2174.
- **How it showed:** A member recovered her account just after a restore. `fetch-records` and `flush` exited with 0, and
  the new server lacked a post that the host had.
- **Cause:** By the code, the group was still sealed. A withheld text counted like one that is gone, and nothing fetches
  it later.
- **Fix:** The command says so, and exits with 4.
- **Test:** `fetching_records_is_pending_while_a_seal_withholds_them`.
- **Cost:** It also exits with 4 while the operator has suspended the group.
