# `flush` exited with 0 before it had heard of an unhiding

- **Found by:** a model testing personal servers.
- **How it showed:** The post's file was then out of reach while its owner was away.
- **Cause:** Debts were counted before the views were current.
- **Fix:** `pay-texts` first has the host confirm each of the member's groups, and names those that it has not.
- **Test:** `flush_is_pending_until_the_views_have_caught_up`.
- **Cost:** `flush` exits with 4 offline, even with nothing pending, and wakes the groups that are set aside.
