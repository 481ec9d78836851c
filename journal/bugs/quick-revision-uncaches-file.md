# A revision just after an upload left the file out of the cache

- **Found by:** a model checking a record of clients' requests (`quick-revision-uncaches-file`).
- **How it showed:** A member posted a file, revised the post 0.1 s later, and went offline after the uploads had ended. On a host of one node, nobody could open any of five such files.
- **Cause:** A revision erases the post's parts, and its owner uploads them again. That upload was answered from the first one's flight, whose result stays for 250 ms. Only a flight cached anything on the node that took the upload, and it does so once.
- **Fix:** What an upload gives to the other replicas is cached on this node too, in the same way, before the reply.
- **Test:** `bodies::a_file_whose_post_is_revised_during_its_upload_*`.
- **Cost:** An upload reads each of its parts or records from the cache once more. Edits do not pass this way.
- **Also.** The reply did not say whether a replica had stored them: see [that page](upload-confirmed-unstored.md).
