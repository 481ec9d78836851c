# `hearth-load peers` left an edit without a verdict on a busy machine

- **Found by** a rehearsal of CI, in `personal_servers_converge_through_peers`.
- **How it showed.** A member who never reached the host kept one post for good, and what followed it. That took a load: 12 of 40 runs at `8ead677` failed under one, and none of 36 under a lighter one.
- **Cause.** The tool's simulated server recorded the verdicts that peers brought, but did not tell its client, as a real personal server does. In a slow run its view went stale, and the client then held a post back
  for an earlier one to that channel, which it still took for pending. The product was right.
- **Fix.** The simulated server tells its client. No check, limit or seed changed.
- **Test.** The same one. At a load of about 300, 60 of 60 runs passed with the fix, and 13 of 24 beside them without it.
- **Wrong guess.** Two failures in 36 runs, against none for the build before, were taken to convict [a fresh change to the order of edits](../members-order.md), which was undone for that.
