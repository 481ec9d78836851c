# A retraction waited for the disk while a long outbox drained

- **Found by:** the story of [the wide outbox](wide-outbox-stalls-its-server.md), once that drained at all.
- **How it showed:** With 32,000 queued posts, a retraction took 2 s to be stored, and 27 s on a crowded machine.
- **Cause:** The host gave verdicts faster than the server wrote them. All that had piled up went into one transaction, and each request's reads and writes waited for one such.
- **Fix:** No more ordinary edits are sent while 512 verdicts wait for the disk. A transaction then holds those and the answers that were on their way.
- **Test:** `a_caller_who_is_behind_with_verdicts_gets_only_those_of_withdrawals` checks the client's part. Only the story shows the time.
- **Cost:** An outbox drains no faster than its own disk can note it.
