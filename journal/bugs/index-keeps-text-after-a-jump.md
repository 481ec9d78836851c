# A search index kept a retracted text while it caught up

- **Found by** a model that tested real processes.
- **How it showed.** A member came back after 105,000 entries, on a line of 2 Mbit/s. Their view jumped, and showed a retraction after a second. The text stayed in their search index for over 90 seconds more.
- **Cause.** An index that is behind replays the gap from its start, and was discarded only after 20 seconds with no gain. Any gain renewed that wait. With that fixed, the text still stayed for 62 seconds: a jump was not noticed while earlier entries waited for their batch.
- **Fix.** A gap is looked for behind the waiting entries too. An index is discarded once it has been behind its view for two seconds in all. That replaces the rules for a host that is out of reach and for a gap of over two million entries.
- **Not chosen.** Fetching the gap's withdrawals first would keep the index, but the host lists no revisions or hidings apart from the log.
- **Test.** `searching::an_index_that_is_far_behind_its_view_is_erased_though_it_gains`, and `unindexed::a_jump_behind_entries_that_wait_is_a_gap`.
- **Cost.** A jump, or a crash with a slow start, usually costs the group's index. It is begun anew if the group has been searched since the server started, and else at the next search.
