# An import brought back a rejected post that had been erased

- **Found by** a model that was fixing imports (`retract-all`), and by a model testing the clients (import-revives-resent-copy).
- **It showed** on a new server that imported an export from before the erasure, and listed the text.
- **Cause.** `retract-all`, and the retraction of a post that was sent again, erased a rejected post's record and signed nothing for it. So the host had nothing to tell the importer.
- **Fix.** Both sign a retraction of each rejected post too. `retract-all` does not list those, since they take nothing down.
- **Tests:** e2e `retracted::an_import_brings_back_no_rejected_post_that_retract_all_erased` and `..._whose_second_sending_was_retracted`.
- **Cost.** One more edit in the outbox for each rejected post.
- **What failed.** Listing them made `retract-all` exit with 3.
- **Limit.** A post that the host refused, and so has no verdict on, gets no retraction.
