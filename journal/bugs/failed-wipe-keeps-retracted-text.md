# A failed wipe left a retracted text in the database's journal

- **Found by:** a model testing personal servers under disk faults.
- **How it showed:** A server that ran out of descriptors for a moment kept the text for minutes.
- **Cause:** Each wipe opened the file anew, and a failure was tried again only after the next commit.
- **Fix:** The file stays open, and a wipe that fails is tried again with the next job of any kind.
- **Test:** `a_wipe_needs_no_file_to_be_opened`.
- **Cost:** None. A writer is still told of its commit when only the wipe has failed, since holding that back would keep the retraction from being sent.
