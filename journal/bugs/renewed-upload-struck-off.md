# An upload that became owed again while it was made was struck off

- **Found by** a model reading the personal server's uploads, after a tester's report that a quick revision left a file out of the cache.
- **How it showed.** By reading only. A post is hidden and shown again, or revised by another device, just after the host has taken its files. The caches erase them, and nobody uploads them again.
- **Cause.** The new debt was the same row as the old one. The try that had begun earlier then deleted it.
- **Fix.** The row counts its renewals, and a try deletes it only at the count that it read (`store/uploads.rs`).
- **Test:** `store::uploads::tests::an_upload_that_is_owed_again_while_it_is_made_stays_owed`. The race was not run on real processes.
- **Cost.** One column in the personal server's format 10.
