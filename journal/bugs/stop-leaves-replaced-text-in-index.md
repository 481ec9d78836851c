# A stop left replaced and hidden texts in the search index

- **Found by** a model that tested real processes.
- **How it showed.** A member read a revision, and their server was stopped and started with no network. The old text was in the index for as long as they were offline.
- **Cause.** The index takes entries in every 250 ms, and did not at a stop. A start made up only for retractions, and needed the host for the rest. A crash did the same, and so did a jump of the view just before the line failed.
- **Fix.** An index that is behind its view is discarded if the host cannot be reached, or gives it nothing for 20 s. A stop first brings each index level, so that this is seldom needed.
- **Not chosen.** Committing the index before each write of a view needs no discarding after a crash. But every read and verdict would wait behind a search of a large index, and a jump would not be covered.
- **Test.** `searching::a_stop_leaves_the_index_level_with_the_view_and_one_that_stays_behind_is_erased`.
- **Cost.** A crash that is followed by a start with no network usually costs a busy group's index, which the next search fills again.
