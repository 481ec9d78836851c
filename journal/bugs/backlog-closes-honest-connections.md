# A relay closed honest connections when their backlog had long texts

- **Found by** a model testing overload, which saw 538 closed once.
- **How it showed.** Eighty clients each sent a relay 4 MB of backlog while its node was slow, and some were disconnected.
- **Cause.** A relay bounds all its memory by closing connections. Backlog had a bound only for each connection.
- **Fix.** With three quarters of that memory in use, a relay answers more backlog `busy`. Retractions and live edits are taken as before.
- **Test.** `a_relay_that_is_full_of_backlog_refuses_more_and_closes_no_connection`.
- **Cost.** One lock for each message with backlog. What is refused is uploaded again.
