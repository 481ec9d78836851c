# A write that failed was stored, and sent at the next start

- **Found by** a model checking a record of clients' requests (failed-sync-posts-anyway).
- **How it showed.** One sync of a personal server's disk failed. `post` exited with 1, so the member wrote it again. The first stayed pending and unsent, and a restart published it too.
- **Cause.** SQLite ends a commit by clearing the journal's header and syncing it. If that sync fails, it reports an error, but the transaction stands. Every error was taken for "not written".
- **Fix.** Each transaction counts itself in the database's header. After a failed sync the count shows whether it stands. If it does, another commit makes it durable and its writers are
  told that it is stored. If that fails three times the server exits, since neither answer would be true (`store/committing.rs`).
- **Test.** `durability::a_write_whose_sync_fails_is_stored_exactly_if_it_says_so`, which fails each sync of a commit in turn.
- **Cost.** One more page in each commit, and no more syncs. It was not timed. Earlier releases ignore the count.
- **Not chosen.** To look for the edit after the error: syncs and imports have the same fault, and SQLite undoes the temporary tables that tell paired devices of the edit. To stop at any failed sync, as a node does: nothing may restart a member's server.
