# The search index kept uncached texts

- **Found by** a model that tested real processes.
- **How it showed.** Once a member had searched a group, each `--no-cache` text of it was whole in their index, and stayed after its author had gone offline.
- **Cause.** The view checks `uncached` and the record's `uncacheable` before it stores a body. The index had its own way to the disk, and took bare bytes.
- **Fix.** `Indexer::fill`, through which all words reach an index, takes the body with its flag and checks both. Such a version is marked, so that its author is not asked for it again, and counts as unavailable. The index's format is 2, so an earlier one is overwritten and removed at the first start.
- **Tests.** `searching::an_uncached_text_is_left_out_of_the_index_and_is_counted` and `an_index_of_the_format_that_took_uncached_texts_is_erased_at_a_start`.
- **Cost.** An uncached post is found only while the view has it in memory, and a group that has one is never searched completely. Each index is filled again after the upgrade.
